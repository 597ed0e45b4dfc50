# A failed fsync and a restart lost later records

- **Found by:** the model tester `core`.
- **Symptom:** After a disk had failed writes for 0.7 s, `heal` restarted the validators. After the next remount every log had zeros there, and was truncated.
- **Cause:** Linux keeps the pages of a failed writeback in its cache as clean. The new process replayed them, and its fsync wrote nothing.
- **Fix:** Opening a log writes each frame that no later frame proves durable again, from verified bytes, before the fsync. A gateway whose reopened log is shorter than before starts again.
- **Cost:** Each start writes the last vote again, or about a second of a gateway's log.
- **Tests:** `test_failed_fsync_then_heal_loses_records`, which needs a loop device.
