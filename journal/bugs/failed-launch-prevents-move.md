# A failed launch made a stopped network count as killed

**Found by** a model tester.

**Symptom.** `up` failed on a full disk. After a move to a larger disk, it refused the directory as the copy of a running network.

**Cause.** A launch marks the directory as unclean, and only the stop of a ready network removed the mark. That keeps [an interrupted resume from hiding a kill](interrupted-resume-hides-missing-receipts.md).

**Fix.** A launch that fails restores the mark that it found, once its nodes have exited.

**Tests.** `test_failed_launch_keeps_the_kind_of_the_last_stop`, `test_failed_upgrade_on_full_disk_prevents_move`.

## A launch that passed on an almost full disk

A model tester showed the same refusal after a launch with 4 or 8 KiB free. The reserve of 128 KiB for the stop failed as a whole, and the stop then had no space.
With 132 KiB free, the reserve left none for the launch. Its room for growth is now at most half of the free space. Such a launch fails and stays movable, or has a reserve.
Test: `test_launch_on_almost_full_disk_prevents_move`.
