# A failed run exited as inconclusive

Found by the model tester `verdicts`. With a finding, an inconclusive check and both `--fail-on` options, the verdict was
`failed` and the exit code 3.

**Cause.** The exit code was computed apart from the verdict, and tested for inconclusive checks first. An inconclusive audit
hid a finding in the same way.

**Fix.** The exit code follows from the report's verdict.

**Cost.** None.

**Tests.** `test_failed_run_exits_as_inconclusive`.
