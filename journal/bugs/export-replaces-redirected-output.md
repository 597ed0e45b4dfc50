# `export /dev/stdout >> FILE` destroyed the contents of `FILE`

- **Found by:** the model tester `vaults`.
- **How it showed:** `FILE` had only the export afterwards.
- **Cause:** The command followed the link to `FILE`, and replaced that atomically.
- **Fix:** A link to the file of the standard output counts as `-`.
- **Cost:** None.
- **Test:** `test_export_replaces_redirected_output`.
