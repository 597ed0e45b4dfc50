# Tasks that give up are a proven retry storm

Found by a model tester. Ten tasks sent one write, and only the first retried.

**Cause.** `Storm::check_storm` takes one answer as proof of one loop.

**A limit.** These are the requests of a loop on new connections, so [no rule removes the finding](../trace-assumptions.md#four-further-directions) without passing that defect. It stays proven, and now states its assumption and the remedy: `Wildgate-Operation`, which the rule had ignored and which now separates the tasks.

**Test.** `tasks_that_share_a_key_and_give_up_need_operations`; `test_tasks_with_operations_that_give_up_at_a_refusal`.
