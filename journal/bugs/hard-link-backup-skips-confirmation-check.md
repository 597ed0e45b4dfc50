# A backup from `cp -al` counted as the original

- **Found by:** a model tester.
- **Symptom:** The restored validators served a log without a confirmed record, and committed other blocks at its height. Plain `up` also started such a copy of a running network, and after a seal `--from` refused it.
- **Cause:** A hard link has the marker's inode and creation time.
- **Fix:** The marker also stores its directory's inode number. A link changes the marker's change time, so the remount of an unlinked directory still passes by that time.
  A machine with over `f` validators compares its logs at every start, which covers the snapshot of a file system if a later machine answers.
- **Cost:** Such a start reads the machine's logs, and waits up to 2 s for a machine that drops packets. A directory that is linked or has a new owner, and then gets new inode numbers, counts as a copy.
- **Tests:** `test_restored_gateway_machine_forks_log[-al]`, `test_older_logs_in_the_original_directory_are_refused`, `test_hard_link_copy_of_running_network_is_unrestorable`.
