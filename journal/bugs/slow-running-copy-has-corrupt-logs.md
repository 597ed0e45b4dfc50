# A slow copy of a running network had corrupt logs

- **Found by:** the model tester `disks`.
- **Symptom:** A copy at 256 KiB/s failed with "3 validators have lost their voting state".
- **Cause:** One read ended in the zeros after the last frame, and the next returned later frames. Zeros before an fsynced frame are corruption.
- **Fix:** After an unclean stop, a log with zeros from a frame boundary to the end of its sector is truncated there, and then aligned like any older copy.
- **Rejected:** Treating all corruption like that could roll a damaged network back without an error.
- **Cost:** Such a start reads the logs once more.
- **Tests:** `test_slow_running_copy_has_corrupt_logs`, `only_zeros_from_a_frame_boundary_are_truncated_as_the_gap_of_a_copy`.
