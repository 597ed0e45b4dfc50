# A failed `explore` left the earlier report, which said "passed"

Found by a model tester. The next search exited with 1 before it wrote anything.

**Cause.** Files were removed only after a complete search.

**Fix.** They are removed at the start, except the file that `--scenario` names.

**Cost.** An aborted search also loses the earlier `failure-N.toml` files.

**Test.** `test_failed_search_leaves_no_earlier_report_but_keeps_its_scenario`.
