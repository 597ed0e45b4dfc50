# A cancelled launch left its temporary directory

**Found by:** the model tester `verdicts`.

**Symptom:** A signal during the first milliseconds of `run` left the directory with its keys.

**Cause:** The launcher removed it while the supervisor wrote to it and created it again. The supervisor's early exits
skipped its own removal.

**Fix:** The supervisor removes it on every exit, and cannot create it again. A removal that meets new files is repeated. The
launcher creates the directory only once the supervisor exists, and the supervisor makes the copy of `--from`.

**Cost:** None. A SIGKILL in the few system calls between the creation and the launch request still leaves a directory,
without data.

**Tests:** `test_cancelled_launch_leaves_directory`,
`launch_that_is_cancelled_while_it_writes_leaves_no_temporary_directory`.
