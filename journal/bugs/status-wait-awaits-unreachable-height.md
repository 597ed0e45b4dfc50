# `status --wait` waited for a commit that no running validator had

**Found by:** the model tester `snapshots`.

**Symptom:** On four machines, a fault crashed the leader and two more validators under load. `status --wait` timed out on
the fourth. `--wait 0` also failed on a healthy network under load.

**Cause:** A regression of [the catch-up](status-wait-ignores-lag-after-machine-partition.md), which always demanded the
confirmed height.

**Fix:** The catch-up needs a quorum of running validators, and has at least 3 s.

**Cost:** None.

**Test:** `test_status_wait_awaits_unreachable_height`.
