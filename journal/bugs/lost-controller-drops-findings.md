# A run with a proven finding passed if its controller was lost

Found by a model tester. It showed during a takeover, and when no majority was left.

**Cause.** A machine that was not the controller collected nothing, and reported its empty checker as complete.

**Fix.** A request for findings waits for a collection. Without one, the list has an unchecked request.

**Cost.** Without a controller, such a request takes 2.5 s more.

**Test.** `test_loss_of_the_controller_passes_no_run_with_a_finding`.
