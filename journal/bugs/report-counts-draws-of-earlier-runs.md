# A report counted the draws of earlier runs

Found by the model tester `pages`. `run --from` with a command that saved nothing reported a late draw.

**Cause.** The report took the audit's totals of the whole log, for forced draws too.

**Fix.** The audit also totals the draws after the run's first height. Filtering the list would be wrong, since it has only
the first 1,000.

**Cost.** None.

**Tests.** `test_report_counts_draws_of_earlier_runs`.
