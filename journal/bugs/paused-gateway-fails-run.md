# A paused gateway failed a run whose tests passed

**Found by:** the model tester `pipelines`.

**Symptom:** With SIGSTOP of one of two gateways, a request fault and 30 passing tests, `run` exited with 1, blamed the
supervisor, and lost its findings, faults and chart.

**Cause:** Each report of a test queued a poll of the gateways and waited 2 s for it, but each poll took 5 s. `GET
/v1/timeline` waited behind the queue for longer than its timeout of 60 s.

**Fix:** A queued poll is skipped if another has started since its request, so all waiting callers share one. Each test
still waits 2 s while a gateway is paused.

**Test:** `test_paused_gateway_fails_run`.
