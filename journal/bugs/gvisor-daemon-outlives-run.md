# Partly open: under gVisor a daemon outlives `run`

- **Found by** a model tester.
- **Symptom.** A descendant that had called `setsid` kept running, and held the job's output pipe.
- **Cause.** gVisor 20221219 lacks `PR_SET_CHILD_SUBREAPER`, so the reaper saw only the command's process group.
- **Fix.** Where that call fails, the command gets a variable with a random name, and the reaper kills each process whose `/proc/PID/environ` has it. The name is random, not the value, so that a nested run does not replace the outer one's.
- **Cost.** Such a process is no child, so its pid could be reused between the read and the signal.
- **Still open.** A daemon that clears or overwrites its environment is not found. It has another session, process group and parent, so nothing else in `/proc` links it to the command.
  An inherited descriptor would fail for the many daemons that close theirs, and polling the process tree misses a double fork. Neither was built.
- **Test.** `test_gvisor_daemon_outlives_run`. Its case with `env -i` is expected to fail.
