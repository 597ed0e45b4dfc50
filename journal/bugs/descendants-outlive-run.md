# Descendants in another process group outlived `run`

Found by the model tester `verdicts`. Servers under `timeout` or in a new session still ran after a normal exit, SIGTERM and
SIGKILL.

**Cause.** `run` and the supervisor killed one process group.

**Fix.** The command's parent is a subreaper outside the group of `run`. When the command or `run` exits, it kills its
children until it inherits no more. It signals only pids that it has not reaped, so none can have been reused. Its
parent-death signal is set before it starts, so the earlier race, in which `run` was killed before the supervisor knew the
command's pid, cannot occur.

**Cost.** One more process. Daemons that the command started, such as a build server or a detached network, now end with it
unless standard input is a terminal. The command's `$PPID` is no longer `run`.

**Tests.** `test_descendants_outlive_run`, `test_sigkill_to_the_group_ends_detached_descendants`.
