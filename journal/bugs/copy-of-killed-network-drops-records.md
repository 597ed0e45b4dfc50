# `up` dropped confirmed records in the copy of a killed network

- **Found by:** the model that limited the alignment of logs to copies, by reading it.
- **Symptom:** Six of seven validators and the gateway were rolled back after a SIGKILL. `up` refused the directory, but started its copy without the 15 later records.
- **Cause:** A new inode number without a clean stop counted as proof that the network had run during the copy.
- **Fix:** The supervisor keeps a robust futex in `liveness.bin`, which the kernel clears at any exit. Only a copy in which it is set, and which has
  the present boot id, counts as that of a running network. Even there, `up` refuses to drop a block that a quorum may have stored before the first log was read.
- **Rejected:**
  - Deciding from the logs. Logs that are read at times `t_i` equal, byte for byte, those of a network that is killed at the last `t_i` and rolled back to the others.
  - A file with the confirmed height, as the bound of what must be kept. `cp` and `tar` can read it after the logs, so ordinary copies would be refused.
  - The files' times, which archives lose or preserve.
- **Cost:** A power loss clears nothing, so after a reboot the two cases again have equal files. A copy from another boot, machine or release that needs blocks dropped
  is therefore refused until the user creates the file `running-copy`.
- **Limit:** A file system that fails without a reboot also keeps the futex set. The original is recognized by the inode and change time of `genesis.json`; its copy is not.
- **Tests:** `test_alignment_drops_blocks_only_in_a_running_copy`, `test_copy_from_another_boot_needs_declaration`,
  `test_running_copy_without_shards_of_earlier_records_is_refused`.
- **Closed:** No launch drops a block. `liveness.bin` and `running-copy` are gone, and [`--from DIR`](../snapshots.md) restores a copy from any boot. See `test_copy_from_another_boot_needs_no_declaration` and `test_copy_from_failed_file_system_drops_no_block`.
