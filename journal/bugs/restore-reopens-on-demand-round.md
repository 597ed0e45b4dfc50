# A restore reopens a published on-demand round (open)

- **Found by:** the model tester `migrations`.
- **How it showed:** After the restore of a backup, a draw had the round, value and outcome of a draw from before the restore, and was not `late`.
- **Cause:** On demand, only the chain and the operators' files show that a round is public, and a restore replaces both. Periodic rounds also have the clock.
- **Fix:** None is possible in general. A backup that is restored into an empty directory or on another machine has the same bytes whether or not the original has published further rounds. Flagging its draws would flag those of every moved directory, and other values would break the promise that a seed fixes the outcomes.
- **Cost:** None.
- **Test:** `test_restore_reopens_on_demand_round` is expected to fail.
