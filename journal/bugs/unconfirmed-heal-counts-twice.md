# An unconfirmed heal counts twice

**Found by:** a model's lead, which the model developer `schedules` reproduced. [The fix for repeated heals](repeated-heal-counts-twice.md) left it.

**Symptom:** A machine receives an SDK's heal, and is partitioned before it confirms. A validator of the majority is then killed. The end of the partition restarts it, without another heal.

**Cause:** Only the repeats had a `request_id`. The partitioned machine counted the first request and its repeat, and a merge takes the higher `heal_count` for a missed heal.

**Fix:** The three SDKs send the same `request_id` with the first request.

**Cost:** Each heal of an SDK takes one of the plan's 64 ids. No format changes.

**Tests:** `test_unconfirmed_heal_counts_twice`, and `the_repeats_of_one_heal_share_a_new_request_id`, which now requires the id in the first request.
