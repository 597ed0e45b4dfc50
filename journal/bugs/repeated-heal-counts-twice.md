# A repeated heal counts twice

**Found by:** the model tester `splits`. A regression of [merging heals](ended-fault-returns-after-even-partition.md).

**Symptom:** Two of five machines are cut off, and an SDK heals. A validator of the majority is then killed. The end of the partition restarts it, without another heal.

**Cause:** The SDK repeats the heal on each unreachable machine, and both forward it to one coordinator. The minority's `heal_count` was then higher than the majority's, which a merge takes for a missed heal.

**Fix:** The repeats of one command have one random `request_id`, and a plan counts each once. Sending the repeats in sequence was rejected, because each can take 10 s.

**Cost:** A plan has the last 64 such ids. No stored format changes.

**Tests:** `test_repeated_heal_counts_twice`, `heals_that_are_repeated_in_a_random_order_count_once`.
