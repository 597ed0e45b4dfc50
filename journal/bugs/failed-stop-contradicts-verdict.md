# A failed stop gave exit code 1 beside `passed`

Found by the model developer `reports`, by reading. If the supervisor failed after the audit, only the exit code changed.

**Cause.** The report is complete before the stop, so that a cancelled job has one in time.

**Fix.** A failed stop adds a failed `supervisor` check, and the reports are written again.

**Cost.** None.

**Tests.** `test_failed_stop_contradicts_verdict`.
