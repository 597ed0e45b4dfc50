# Faulty leaders used the backoff of a partition

- **Found by:** the simulator, and on real processes the model tester `stalls`.
- **How it showed:** After a partition of 30 s, three leaders that answered probes and reached no voter cost 5.3 s.
- **Cause:** Every leader that answered probes got the whole backoff.
- **Fix:** A leader whose proposal at most `f` validators report gets at most twice the measured base timeout, unless more than `f` leaders have failed that way. The three now cost 0.2 s.
- **Cost:** If all leaders are slow to propose, `f + 1` turns fail before the backoff applies. A turn with a backoff has one more probe.
- **Tests:** `test_faulty_leaders_use_backoff_after_partition`, `leaders_without_proposals_do_not_use_the_backoff_of_a_long_partition`.

**Still open:** On 96a32c8 the test failed in a full run, and then in 3 of 12 concurrent runs, each with a first receipt after 5.6 to
5.7 s. Those runs also took about 12 s longer to reach the faulty leaders' turn, which suggests that the backoff had grown during the
partition. The cause is not traced, and no further fix was tried. The test is expected to fail intermittently.
