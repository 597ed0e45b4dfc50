# The report counted a gateway's outage twice

**Found by:** the model tester `apps`.

**Symptom:** After a gateway had exited without a fault, report.html stated an outage of 10.1 s in a run of 5.2 s.

**Cause:** Such a gateway is both lost and unavailable, and the two intervals were added.

**Fix:** The report measures the union of the intervals, for every kind of outage.

**Cost:** None.

**Test:** `test_report_doubles_gateway_outage`.
