# After a SIGKILL, a zeroed sector was a silent rollback

- **Found by:** the model tester `copies`.
- **Symptom:** With zeros from a frame boundary early in every log, `up` succeeded with 5 of 41 confirmed records, and the audit passed. With one such log, its validator did not abstain.
- **Cause:** The fix of [slow copies](slow-running-copy-has-corrupt-logs.md) truncated such a log after every unclean stop.
- **Fix:** That truncation is removed. The alignment also forgets no confirmation any more, and drops blocks only in a directory whose inode or device number shows a copy.
- **Rejected:** Truncating only in a copy. The copy of a killed, damaged network looks the same, and a reboot can change the device number.
- **Cost:** Slow copies and [a gateway's restart during a copy](gateway-restart-during-copy-fails-audit.md) are open bugs again. A backup of a running network that is restored in place can be refused until it is copied to a new directory.
- **Limit:** The copy of a killed network with over `f` rolled-back logs was still aligned like that of a running one. [Its fix](copy-of-killed-network-drops-records.md) also removed the cost.
- **Tests:** `test_zeroed_sector_after_kill_is_silent_rollback`, `test_alignment_drops_blocks_only_in_a_running_copy`.
