# A network that was stopped on a full disk could not be moved

- **Found by:** a model tester.
- **Symptom:** `down` exited with 0, and the moved directory was refused as a copy of a running network. On several machines no command could read its records.
- **Cause:** The record of the clean stop needed new blocks, and its failure was only logged.
- **Fix:** A launch reserves that space with `fallocate`. The stop frees it after the nodes have exited, and writes `history.json` before `network.json`.
  The first version reserved it in the marker. A killed network on fuse-overlayfs then counted as a copy after a remount, probably because the kernel had cached another change time than the file had.
- **Cost:** 128 KiB and the size of `history.json` while the network runs. Another program can still take the space in between.
- **Tests:** `test_down_on_full_disk_prevents_move`.
