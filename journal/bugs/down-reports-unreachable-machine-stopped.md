# `down` reported an unreachable machine as stopped

**Found by:** the model tester `machines`.

**Symptom:** With no route to a machine, `down` printed `stopped: true` and no warning.

**Cause:** Every connection error but a timeout counted as proof of a stop.

**Fix:** Only a refused connection does. If a machine may still run, `stopped` is false. `down` also fails if it cannot read
the other machines' addresses.

**Cost:** `down` exits with 1 while a machine is unreachable, also one that is permanently lost.

**Tests:** `test_down_reports_unreachable_machine_stopped`, `test_down_fails_if_another_machine_may_still_run`.
