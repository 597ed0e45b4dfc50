# Without an audit, the reports stated that no draw was late or forced

**Found by:** the model tester `apps`.

**Symptom:** A run with a late, forced draw whose audit could not check the network reported 0 of each. Its verdict was
right.

**Cause:** The counts come from the audit, and defaulted to 0.

**Fix:** They are null in report.json, and "unknown" in the other reports.

**Cost:** A reader of report.json must expect null in a run that is inconclusive or has failed.

**Test:** `test_incomplete_audit_reports_no_late_draws`.
