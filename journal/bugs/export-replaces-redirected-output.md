# `export /dev/stdout >> FILE` destroyed the contents of `FILE`

- **Found by:** the model tester `vaults`.
- **How it showed:** `FILE` had only the export afterwards.
- **Cause:** The command followed the link to `FILE`, and replaced that atomically.
- **Fix:** A link to the file of the standard output counts as `-`, if that file has contents. The first attempt lacked that condition, so `>FILE 2>&1` mixed the report into the export, as the model tester `mirrors` showed. Any other link names a file to replace, as documented.
- **Cost:** None.
- **Test:** `test_export_replaces_redirected_output`, `test_export_to_empty_output_includes_report`.
