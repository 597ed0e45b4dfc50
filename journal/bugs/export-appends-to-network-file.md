# `export` appended to a network's own file

- **Found by:** a model tester, after [a fix for descriptors](export-replaces-file-of-descriptor.md).
- **How it showed:** `export - >> genesis.json` changed that file, as did `/dev/stdout`, and `/dev/fd/3` on a hard link to it.
- **Cause:** Standard output was not checked, and another descriptor only by its path.
- **Fix:** A descriptor of a regular file is refused if its path belongs to any network, or its inode to the exported one.
- **Limits:** A shell's `>` truncates the file before `export` starts. An inode does not name its other links, so a hard link to another network's file counts as an ordinary file.
- **Cost:** An export to such a descriptor lists the network's files once.
- **Test:** `test_export_appends_to_network_file`.
- **Closed:** A descriptor of any file with several hard links is refused, which replaces the search for its inode (`test_export_appends_to_link_of_other_network`).
