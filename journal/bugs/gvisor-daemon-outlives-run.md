# Open: under gVisor a daemon outlives `run`

- **Found by** a model tester.
- **Symptom.** A descendant that has called `setsid` keeps running, and holds the job's output pipe.
- **Cause.** gVisor 20221219 lacks `PR_SET_CHILD_SUBREAPER`, so the reaper sees only the command's process group.
- **Direction.** Find the descendants by a variable in their environment. No fix has been attempted.
- **Test.** `test_gvisor_daemon_outlives_run` is expected to fail.
