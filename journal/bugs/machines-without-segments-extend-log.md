# Copies of machines without their sealed segments extended the log

- **Found by:** a model tester.
- **Symptom:** Backups of four machines lacked the files `*.data`. All started and issued receipts, while a read from position 0 never returned.
- **Cause:** [The check of the segments](copy-without-segments-starts.md) reads all logs, and so ran only on a single machine.
- **Fix:** In the comparison of the logs, each machine states the ranges of heights for which its logs have files. A machine refuses if all have answered, and too few logs cover a height that it has sealed. The ranges are an upper bound, so a recoverable network is not refused.
- **Cost:** The comparison also opens the gateways' logs.
- **Tests:** `test_backups_without_segments_are_refused`.

## Damaged segments

- **Symptom:** With zeros in every `*.data`, one machine or four started and issued receipts, while reads from position 0 failed.
- **Wrong guess:** That detecting it makes each launch read the whole log. Only a file that another program has written needs a read, and its change time shows that.
- **Fix:** On one machine, a segment's file counts unread only if the directory is the original, and the file has not changed since the stop, or after a kill since its node's last write. If too few count,
  the launch reads the segment from a gateway or from `data_shards` validators, and refuses at the first lost height. A copy of one of several machines scrubs all its segments once, and states only the intact heights.
- **Cost:** The first launch of a copy reads one instance of the sealed records. With 7 validators, 1.6 million records and 21 segments in the page cache, it took 1.14 to 1.57 s, and 1.26 to 1.57 s before, in three alternating runs on a busy machine.
  A cold disk adds the time to read them, and on several machines all local shards. A resume in place reads nothing more.
- **Tests:** `test_launch_needs_one_intact_copy_of_each_segment`, and the damaged cases of `test_backups_without_segments_are_refused`.
- **Open:** Damage from before the stop or from the disk itself changes no time that a launch can use, so only a read of the whole log would show it.
  Damage in place on several machines stays too: a machine with at most `f` validators has to start while others are down, and those may have the only intact copy. A quorum thus runs before the loss can be known.
  The expected failures are `test_launch_is_refused_after_segments_were_damaged_while_the_network_ran` and `test_machines_whose_segments_are_all_damaged_are_refused`.
