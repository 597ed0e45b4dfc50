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

## The test of the upgrade did not reach its subject

CI failed once in the set-up of `test_failed_upgrade_on_full_disk_prevents_move`, because the launch had passed. The test left 200 KiB free, but the upgrade
needs less than 160 KiB. The launch failed only because a validator's log filled the disk, and in 1 of 210 launches the network was ready before that.
The test now also runs with 64 KiB, and requires the upgrade's own error there. With 200 KiB it accepts either order, and requires the move after both. Each passed 200 of 200 runs.
