# A slow copy of a running network had corrupt logs

- **Found by:** the model tester `disks`.
- **Symptom:** A copy at 256 KiB/s failed with "3 validators have lost their voting state".
- **Cause:** One read ended in the zeros after the last frame, and the next returned later frames. Zeros before an fsynced frame are corruption.
- **Fix:** In a copy that is [recognized as that of a running network](copy-of-killed-network-drops-records.md) and has no quorum of intact logs, each log ends at its gap. The first gateway's log must be intact, because it has the records if the zeros are damage.
- **Cost:** The frames after a gap are dropped; they were written during the copy.
- **Rejected:** An attempt truncated a log at such zeros after an unclean stop. It [hid real losses](zeroed-sector-after-kill-is-silent-rollback.md), and was undone.
- **Tests:** `test_slow_running_copy_has_corrupt_logs`.
