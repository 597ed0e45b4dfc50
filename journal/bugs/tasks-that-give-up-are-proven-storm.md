# Tasks that give up are a proven retry storm

Found by a model tester. Ten tasks sent one write, and only the first retried.

**Cause.** `Storm::check_storm` takes one answer as proof of one loop.

**Open.** No fix has been tried. It could be proven only for one connection or operation.

**Test.** `test_tasks_that_give_up_at_a_refusal`, an expected failure.
