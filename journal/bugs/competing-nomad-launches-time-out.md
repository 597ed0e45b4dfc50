# Launches that competed for a full Nomad cluster timed out

- **Found by** reading, and reproduced on Nomad with four clients.
- **Symptom.** Each got only some of its machines, and held them until its `--join-timeout`.
- **Cause.** Nomad places a job's tasks one by one as capacity becomes free.
- **Fix.** A partly placed job is withdrawn while an earlier job of Wildgate has queued tasks, and a new one is submitted. The earliest job never withdraws, so it gets its clients.
  The launch stops the job, waits until its allocations have ended and its machines have left, and only then purges it. A dying task therefore cannot complete the new job's network.
- **Rejected.** Withdrawing after a random delay. A single launch would give up its clients for nothing, and a large one could starve.
- **Cost.** Two more requests a second while a launch waits. Launches in different namespaces, or with a token without `list-jobs`, do not see each other. While an earlier job can never be placed, a later one starts only if it fits at once.
- **Test.** `test_competing_launches_both_start`.
