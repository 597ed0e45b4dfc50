# A copy of a network with `retain` dropped most of its records, or filled its disk

**Found by** a model tester.

**Symptom.** Without a write, a copy fell from about 530 records to 105. On a disk of twice the size, it never sealed and ran into ENOSPC.

**Cause.** `--from` wrote each log as one file, and sealing that takes a second copy. The supervisor took the second copy for an excess, and the check of free space refused it.

**Fix.** With `retain`, `--from` seals each segment as it writes. The supervisor counts a segment only once the active file no longer has its heights, and counts no temporary file.

**Cost.** The restore does the sealing that followed the launch.

**Tests.** `test_no_fault_moves_the_floor_or_changes_a_retained_record`, which ends with a restore; `test_restore_writes_sealed_segments_and_a_preset_keeps_the_size`, `test_only_lasting_files_of_the_network_move_the_floor`.
