# A restore reopened a published on-demand round

- **Found by:** a model tester.
- **How it showed:** After the restore of a backup or a snapshot, a draw had the round, value and outcome of a draw of the original, and was not `late`.
- **Cause:** On demand, only the chain shows that a round is public, and a restore shortens it. We first held that no fix exists, because a copy cannot know what its original has published.
- **Fix:** A copy [jumps to unused rounds](../rounds-after-a-restore.md) before it is ready.
- **Cost:** One commit per restore. A copy's rounds exceed 32 bits, and repeat across copies only with `--seed`.
- **Test:** `test_restore_reopens_on_demand_round`, `test_copies_repeat_on_demand_rounds_only_with_one_seed`, `test_copy_flags_a_draw_on_a_round_of_its_original`, and `test_copy_repeats_no_on_demand_round_of_its_original` of the history check.
