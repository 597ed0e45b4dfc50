# After an interrupted upgrade, an incomplete export passed

**Found by** a model tester, in the unreleased fix of [a failed launch](failed-launch-prevents-move.md).

**Symptom.** A network of 0.2.0 or 0.3.0 lost power, and `export` exited with 2. After an `up` that got SIGINT, it passed with one of two confirmed records, in 6 of 6 attempts.

**Cause.** A failed launch restores `lacks_clean_stop`. Those releases did not store that field, so it read as a clean stop. Their only evidence, the pid in `network.json`, is cleared by the launch.

**Fix.** A history of format version 1 gets the field from that pid when it is read. It also lacks a clean stop if it has no confirmed block, as under 0.1.0.

**Cost.** After a failed first launch, a directory of 0.1.0 cannot be moved until it has resumed in place. `--from` restores it.

**Test.** `test_failed_launch_keeps_the_kind_of_the_last_stop_of_release_0_3_0`.
