# `bench` failed on its first draw

Found by the model tester `verdicts`. `bench --scenario app-suite --workload draws` exited with a 422 before its load.

**Cause.** Only the load's requests were sent again with a later round.

**Fix.** The first record is too, for up to 60 s. That alone failed: each retry had new records with new keys, so the `per_key`
fault refused every one. The load's loop did the same. Both now resend the same records with the later round.

**Cost.** None.

**Tests.** `test_bench_fails_on_first_draw`.
