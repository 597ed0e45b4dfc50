# One killed supervisor ended `explore` without a report

Found by a model tester. The exit code was 1, although the search had reproduced a defect.

**Cause.** The lost network counted as a failure of the app, and copying its missing trace failed.

**Fix.** That run has no result, and is repeated. A missing file of a run is not copied.

**Cost.** None.

**Test.** `test_run_that_loses_its_supervisor_is_repeated`.
