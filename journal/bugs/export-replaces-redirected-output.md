# `export /dev/stdout >> FILE` destroyed the contents of `FILE`

- **Found by:** the model tester `vaults`.
- **How it showed:** `FILE` had only the export afterwards.
- **Cause:** The command followed the link to `FILE`, and replaced that atomically.
- **Fix:** A link to the file of the standard output counts as `-`, and the report is omitted if it would end up in that file. The first attempt mixed it in with `>FILE 2>&1`, as the model tester `mirrors` showed.
  The second replaced an empty file, which lost later output, as the model tester `pauses` showed. Any other link names a file to replace, as documented.
- **Cost:** None.
- **Test:** `test_export_replaces_redirected_output`, `test_export_to_empty_output_includes_report`.
