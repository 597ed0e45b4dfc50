# One machine's backup from before a restore of the network ended it

- **Found by:** the model tester `tops`.
- **Symptom:** All four machines had returned to an earlier backup and saved new records. One was then restored from its later backup. It started and served other records at confirmed positions.
  The three intact validators saw their own later votes in its certificates, marked their voting state as lost, and never voted again.
- **Cause:** The comparison of the logs used heights and ranks, so a longer foreign log was not behind. Hashes counted only on a machine with more than `f` validators.
- **Fix:** A copy states its committed height, and each machine answers with its block at that height, or with its last one if that is lower. If the copy has another block there, it exits before any node starts.
  The others' last blocks alone would miss a foreign log that is shorter than theirs.
- **Second trigger:** The machine's original directory was put back after its replacement, or after its backup had run. It is no copy, so the first fix missed it, as the model tester `rlaunch` confirmed.
  Now an original makes one attempt at each start, with the first validator's log of each machine. A waiting copy gives no answer, since the intact originals would otherwise exit with it.
- **Cost:** A copy opens its logs once more at its start and per attempt, and each other machine once per height that it is asked for. Copies of two histories that wait for each other both exit.
  At the start of an original, up to 16 other machines each open one log. Its nodes start up to 2 s later while one of them is unreachable.
  The first version queried all machines. The model tester `rlast` measured 10 s instead of 3.7 s for a resume of 100 machines on 8 cores, and 4.5 to 5 s with the limit.
- **Limits:** A machine without validators makes no comparison, but its gateway serves no read and fails with the cause. An original or the snapshot of a file system is not compared
  with a machine that is unreachable at its start or is not among those 16, and a first validator that has been down since before the backup shows no difference.
- **Tests:** `test_backup_of_an_undone_history_is_refused`, `each_machine_sends_and_receives_a_bounded_number_of_queries` and `test_gateway_machine_of_an_undone_history_serves_no_record`.
  `test_original_of_an_undone_history_is_refused_after_an_isolated_start` is expected to fail, intermittently.
