# `run` deleted logs that its command had copied

Found by the model tester `requests`, before a release. A node's log that the command copied to `node-logs` in the report
directory was gone after the run.

**Cause.** To recreate a directory that the command had removed, `run` repeated its whole preparation, which removes an earlier
run's files.

**Fix.** After the command it only creates the directory.

**Cost.** None.

**Tests.** `test_run_deletes_logs_that_command_copied`.
