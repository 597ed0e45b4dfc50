# The repeat command deleted the report of the failure

- **Found by:** a model that tested release 0.4.0.
- **Symptom:** After a race that failed once, the printed command passed and left only its own report.
- **Cause:** It kept `--report-dir`, which a run clears first.
- **Fix:** It reports to the subdirectory `repeated-run`.
- **Rejected:** Keeping earlier reports in every run would let a stale one pass for that of an aborted run. A sibling directory has no name for `--report-dir .`.
- **Test:** `repeat_command_keeps_the_report_of_the_failure`.
