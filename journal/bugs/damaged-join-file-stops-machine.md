# A damaged `join.json` stopped its machine for good

- **Found by:** a model, by reading the documents; a model fixer showed it.
- **Symptom:** With that file absent, truncated, or changed in its id or host, `join` exited, and the launch waited for the machine. Two of the messages advised an empty directory.
- **Cause:** It was the only file that a resume needs and that had no second copy.
- **Fix:** A launch copies it to `file-copies/`. If only the copy names the network and the host of `settings.json`, `join` writes the file again. Unlike the other shared files it holds nothing that a user edits, so no deletion is needed first.
- **Cost:** One more fsynced file at a machine's first launch. A directory of 0.5.0 has the copy from its next launch on.
- **Test:** `test_damaged_join_file_is_written_again`.
