# A backup in two passes lacked confirmed records

- **Found by:** the model tester `vaults`.
- **How it showed:** After `rsync -a`, `down` and `rsync -a` again, the backup failed its audit and did not start, in 15 of 21 attempts.
- **Cause:** A validator writes into preallocated zeros. If the first pass read its log in the second of the last write, the size and the time that `rsync` compares were unchanged.
- **Fix:** A stop advances the modification time of each node's files by 1 s. Truncating the zeros would cover only the logs, and waiting for the next second would slow every stop. After a SIGKILL no process is left to do either, so such a copy needs `--checksum`.
- **Cost:** For up to 1 s after a stop, those times are in the future.
- **Test:** `test_second_rsync_skips_validator_logs`.
