# After a lost batch, the reports stated that no draw was late or forced

**Found by:** the model tester `pipelines`.

**Symptom:** A run lost a batch before a late, forced draw. report.json had 0 for both counts.

**Cause:** The report took the partial totals of an audit that ended at a violation.

**Fix:** The audit sets the totals only after the last batch. Otherwise the counts are null, at the cost that such a
report lists no late draws from before the lost batch.

**Test:** `test_failed_audit_reports_no_late_draws`.
