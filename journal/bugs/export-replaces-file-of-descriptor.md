# `export /dev/fd/3` and `export /dev/stderr` replaced the open file

- **Found by:** a model tester.
- **How it showed:** The file lost its earlier contents, and later output went to the unlinked file.
- **Cause:** Only a link to [standard output](export-replaces-redirected-output.md) was exempt from the atomic replacement.
- **Fix:** If the chain of links names a descriptor that has the file open, the export is written to a duplicate of that descriptor. A second `open` would not advance the shared offset.
- **Cost:** As on standard output, such an export is incomplete unless the exit code is 0.
- **Test:** `test_export_replaces_file_of_descriptor`.
- **Regression:** The first fix skipped the check for a network's own files, as the model tester `tapes` showed. `test_export_to_descriptor_changes_network_file` covers it.
