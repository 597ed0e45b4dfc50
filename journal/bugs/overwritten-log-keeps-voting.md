# A validator kept voting after `cp` had overwritten its log

- **Found by:** the model tester `disks`.
- **Symptom:** Two of four logs were overwritten with their backups. Nothing was reported, and the next `up` could not recover.
- **Cause:** The check of a running log compared only its inode and its salt, which both stay.
- **Fix:** It also reads a recent frame header from the file, and that of the previous check.
- **Rejected:** The file's size does not show it, because of the zeros that are written ahead.
- **Cost:** Two small reads per check. A backup that is newer than the previous check can still be missed.
- **Tests:** `test_overwritten_log_keeps_voting`, `an_overwrite_with_an_older_copy_is_reported_before_and_after_further_appends`.
