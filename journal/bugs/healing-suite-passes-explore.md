# `explore` passed a suite that heals the network between its tests

Found by a model tester. A fixture called `heal_faults()` after each test, so only the first test met a schedule's faults, and an app without idempotency keys passed.

**Cause.** A schedule's request faults are optional, so a run in which they select nothing passes. Nothing recorded that the command had ended them.

**Fix.** The trace has the event `heal`. If the run without faults has a request after one, no passing run is a result, and the search is at best inconclusive. Its failures still count.

**Rejected.** Keeping the schedule's faults through `heal` would make a failure's scenario file behave differently under `run`.

**Limit.** A command that heals only under some faults, or ends a schedule's fault by its id, is not noticed. `run` still passes if `heal` ends a preset's request faults after each has selected a request.

**Test.** `test_search_is_inconclusive_if_the_command_heals_before_a_request`.
