# A node whose directory was deleted during its start stayed failed

- **Found by** the model tester `annals`.
- **Symptom.** After a deletion in the first milliseconds of a process, the node needed `heal`. Its cause could read as SIGKILL.
- **Cause.** The process failed before the supervisor's periodic check of the directory, which covers only running processes.
  A failure before the role's start was not reported at all, because dropping the channel had shut the socket down.
- **Fix.** The socket stays open, and the supervisor also checks the directory when a process exits with a reported failure.
- **Cost.** None.
- **Tests.** `test_directory_deleted_during_start_stays_failed`.
