# A withheld announcement lost an early round

**Found by:** the model tester `drifts`. It was a regression of `6f033a88`.

**Symptom:** After a leak, all machines rebooted, and two were replaced in turn. While the third operator was paused, a draw on the leaked round was not `late`.

**Cause:** A restarted operator announced a round only after a writer's list had confirmed its height. Without a new draw, the replacements never got it.

**Fix:** Each connection announces every future round at once, and [the height follows](restarted-operator-announces-height-zero.md).

**Cost:** None.

**Test:** `a_restarted_operator_announces_a_round_at_once_and_its_height_once_that_is_confirmed`.
