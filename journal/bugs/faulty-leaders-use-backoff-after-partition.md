# Faulty leaders used the backoff of a partition

- **Found by:** the simulator, and on real processes the model tester `stalls`.
- **How it showed:** After a partition of 30 s, three leaders that answered probes and reached no voter cost 5.3 s.
- **Cause:** Every leader that answered probes got the whole backoff.
- **Fix:** A leader whose proposal at most `f` validators report gets at most twice the measured base timeout. If all `n` leaders in a row failed that way, it gets up to 0.5 s. The three now cost 0.2 s.
- **Cost:** If all leaders are slow to propose, the backoff applies only once their late proposals have arrived twice. A turn with a backoff has one more probe.
- **Tests:** `test_faulty_leaders_use_backoff_after_partition`, `leaders_without_proposals_do_not_use_the_backoff_of_a_long_partition`, `leaders_without_proposals_do_not_use_the_backoff_after_an_honest_leader_failed_like_them`, `leaders_without_proposals_get_a_bounded_backoff_after_all_leaders_failed_like_them`.

**Failed attempt:** The first fix lifted the limit once more than `f` leaders had failed their latest turns without a proposal. The test then failed
in 3 of 12 runs, with 5.7 s. The guess was that the backoff had grown more in those runs. A trace of each turn showed the same backoff in all
runs. In the failing one, a single honest leader's turn had ended after 70 ms, before its proposal was reported. With the three faulty leaders that made four, so each of
them got 1.7 s in the next rotation. Without that exception, 24 of 24 runs passed.
