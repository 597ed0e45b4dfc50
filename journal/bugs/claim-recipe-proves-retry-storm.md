# The claim recipe of the guide is a proven retry storm

Found by a model tester. Three instances waited for `Retry-After`, and two then got 422.

**Cause.** `StormTable::add_response` counts only 200 as an answer.

**Open.** No fix has been tried. Every final status should count.

**Test.** `test_instances_that_claim_one_table`, an expected failure.
