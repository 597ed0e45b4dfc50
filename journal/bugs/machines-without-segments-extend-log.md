# Copies of machines without their sealed segments extended the log

- **Found by:** a model tester.
- **Symptom:** Backups of four machines lacked the files `*.data`. All started and issued receipts, while a read from position 0 never returned.
- **Cause:** [The check of the segments](copy-without-segments-starts.md) reads all logs, and so ran only on a single machine.
- **Fix:** In the comparison of the logs, each machine states the ranges of heights for which its logs have files. A machine refuses if all have answered, and too few logs cover a height that it has sealed. The ranges are an upper bound, so a recoverable network is not refused.
- **Cost:** The comparison also opens the gateways' logs. It reads no segment's content, and machines with at most `f` validators make it only as copies. So damaged files, or files that were deleted in place on small machines, still show only as validators that stay pending.
- **Tests:** `test_backups_without_segments_are_refused`.
- **Open:** With zeros in every `*.data`, one machine or four start and issue receipts, while reads from position 0 fail. Detecting that would make each launch read the whole log. The expected failure is `test_machines_whose_segments_are_all_damaged_are_refused`.
