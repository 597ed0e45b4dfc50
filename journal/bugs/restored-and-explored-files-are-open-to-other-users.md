# Other users could read restored logs and the files of `explore`

**Found by:** a model tester.

**Symptom:** After `--from`, `validators/` and its logs had the modes of the umask. So had the temporary directories of `explore`, with the
seed, and report directories were writable by all under umask 000.

**Cause:** Each place chose its own modes, and these chose none.

**Fix:** The storage crate creates private directories and files, whoever calls it. A node sets umask 077, which covers all its other files.
One function creates every temporary directory, and one every report directory.

**Cost:** Directories that 0.5.0 has restored keep their modes.

**Tests:** `test_restored_nodes_have_private_files`, `test_explore_creates_no_open_directory`.
