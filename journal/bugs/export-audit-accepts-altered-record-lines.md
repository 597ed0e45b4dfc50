# The audit accepted altered record lines

- **Found by:** the model tester `operator`.
- **Symptom:** `"type": {"record": null}`, a line as an array and uppercase hex passed, so a script could be made to skip records.
- **Cause:** Serde accepts several forms of a value, and only chain lines were compared with their canonical form.
- **Fix:** One function parses and compares every line.
- **Cost:** Each record line is serialized again.
- **Tests:** `test_export_audit_accepts_altered_record_lines`, `a_record_line_in_another_form_is_named`.
