# `submit` saved nothing on a slow uplink

- **Found by:** the model tester `apps`.
- **Symptom:** 8 MB of small records at 0.8 Mbit/s got no receipt, and neither did `--resume`.
- **Cause:** A request had 8 MiB, and the gateway allows 60 s for a body.
- **Fix:** The first request has the size of the largest record, 1 MiB, and each later one what the previous rate saves in 4 s.
- **Cost:** With `--idempotency-key` the boundaries must not depend on timing, so all have 1 MiB. 40 MB took 2.5 s instead of 1.3 s, and 1.5 s without that option, in one run each.
- **Tests:** `test_submit_never_saves_on_slow_uplink`.
