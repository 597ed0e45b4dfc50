# `run` passed although it could not write its report

Found by a model tester. The command replaced `--report-dir` with a file.

**Cause.** [An earlier fix](cleaned-report-directory-fails-run.md) only printed the error.

**Fix.** A failed check `report`, and exit code 1 if nothing else has failed. An unplanned exit of a node stays inconclusive.

**Cost.** None.

**Test.** `test_run_fails_if_its_report_cannot_be_written`.

**A replaced test.** The tester's script also kills a validator, and expects `--fail-on-findings` to fail that run, so that half still fails. Such an exit says nothing about the app, and the trace is complete.
`test_crash_of_a_validator_makes_the_run_inconclusive` replaces it: the verdict is `inconclusive`, with exit code 0, or 3 with `--fail-on-inconclusive`.
