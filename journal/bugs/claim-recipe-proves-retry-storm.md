# The claim recipe of the guide is a proven retry storm

Found by a model tester. Three instances waited for `Retry-After`, and two then got 422.

**Cause.** `StormTable::add_response` counts only 200 as an answer.

**Fix.** Every final status counts as a task's answer, and attempts with different records leave the finding suspected.

**Cost.** A loop that changes its record under one key is only suspected.

**Test.** `test_instances_that_claim_one_table`; `claims_of_several_instances_are_no_proven_storm`.
