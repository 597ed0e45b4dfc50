# The control API hung at the descriptor limit that `up` named

**Found by:** the model tester `outside`.

**Symptom:** With 60 gateways at that limit, `accept` failed with `EMFILE` and every command timed out.

**Cause:** The count omitted the supervisor's HTTP connections.

**Fix:** It includes three for each further gateway and each other machine.

**Cost:** Such networks need a higher limit.

**Tests:** `test_accepted_descriptor_limit_hangs_control_api`.

**Second cause:** The test failed again once the supervisor kept two in-memory files per gateway for the findings. The count now
includes them. At the exhausted limit the supervisor also logged `cannot watch the listeners` in a tight loop, which is not fixed.
