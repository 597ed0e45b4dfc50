# An operator that outlived its replacement cleared the `late` flag

- **Found by:** a model tester.
- **How it showed:** A machine was paused and replaced, and the replacement published a round early. The original then got its address back and resumed. A draw on that round was not `late` in 3 of 3 runs. It was after a restart of the original.
- **Cause:** The operator answers from its memory until its supervisor has learned of the new generation and restarts it. The third operator has not signed the round either, and two answers decided.
- **Fix:** [Fencing tokens](../trust-in-signed-rounds.md#a-process-that-outlives-its-replacement). The third operator's answer shows that the original is replaced, so the two do not count together.
- **Cost:** Wire version 8 and version 2 of `signed-rounds.jsonl`. A replacement signs no round until it has reached both others, and gets no copy from one whose disk fails.
- **Test:** `test_operator_that_resumes_after_its_replacement_does_not_clear_the_flag`, `stale_logs.rs`, and `a_draw_on_a_known_value_is_late_although_a_replaced_process_resumes` with 500 seeds.
