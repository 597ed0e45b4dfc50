# Stopped operators kept a gateway from starting

**Found by:** the model tester `lifecycle`.

**Symptom:** The operators' processes got SIGSTOP while a beacon fault expired, and the gateway's machine restarted. No write
was saved until SIGCONT, although all validators ran.

**Cause:** A machine answered an exchange only once all its nodes had acknowledged the plan. The gateway's permit needs the
answers of a majority within 3 s.

**Fix:** An exchange that seeks a majority is answered once the plan is stored. The others still wait, so such a machine is
listed as not responding.

**Cost:** None.

**Test:** `test_stopped_operators_block_gateway_restart`.
