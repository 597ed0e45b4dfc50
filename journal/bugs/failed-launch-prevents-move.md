# A failed launch made a stopped network count as killed

**Found by** a model tester.

**Symptom.** `up` failed on a full disk. After a move to a larger disk, it refused the directory as the copy of a running network.

**Cause.** A launch marks the directory as unclean, and only the stop of a ready network removed the mark. That keeps [an interrupted resume from hiding a kill](interrupted-resume-hides-missing-receipts.md).

**Fix.** A launch that fails restores the mark that it found, once its nodes have exited.

**Tests.** `test_failed_launch_keeps_the_kind_of_the_last_stop`, `test_failed_upgrade_on_full_disk_prevents_move`.
