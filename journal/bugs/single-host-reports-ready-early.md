# After `init` with one host, `up` reported readiness early

- **Found by:** the model tester `lifecycle`.
- **Symptom:** `up --host` printed "The network is ready", and the first write got 503.
- **Cause:** The supervisor waited only in a directory that was not from `init`.
- **Fix:** It waits whenever the network has one machine.
- **Cost:** None.
- **Tests:** `test_single_host_reports_ready_early`.
