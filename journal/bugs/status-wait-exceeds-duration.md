# `status --wait 2s` took 60 s

**Found by:** the model tester `lifecycle`.

**Symptom:** With a supervisor that did not answer, the command failed only after its request's timeout.

**Cause:** The deadline was checked between requests.

**Fix:** Each attempt ends at the deadline, or after 3 s if that is later.

**Cost:** None.

**Test:** `test_status_wait_exceeds_duration`.
