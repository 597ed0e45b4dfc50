# `explore` blamed a correct app for the timeout of a `node --test` suite

Found by a model tester, with `describe("table", { timeout: 5000 })` and `--long-delay 8s`. The search exited with 4.

**Cause.** The JUnit file says only "test did not finish before its parent and was cancelled", which was read as an ordinary failure.

**Fix.** That message is a [possible timeout](../explore-timeouts.md). It is no certain one, since it does not say why the parent has ended.

**Cost.** Such a search exits with 3 until `--long-delay` is below the suite's timeout.

**Test.** `test_timeout_of_a_node_suite_under_a_long_delay_is_not_blamed`.
