# A suspended launch fault never started again

- **Found by** the model tester `wipes`.
- **Symptom.** After a resume beside a periodic wipe, the hostile validator stayed honest. 0.3.0 was correct.
- **Cause.** The fault waited until the lost validator had recovered, and each period wiped that validator again first.
- **Fix.** It waits only for the loss that the resume found. A later wipe ends the wait.
- **Cost.** None.
- **Tests.** `test_resume_never_restarts_suspended_hostility`.
