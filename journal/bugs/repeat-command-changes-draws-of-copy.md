# The repeat command of `run --from` gave other draws

- **Found by:** a model tester.
- **How it showed:** A failed run from an on-demand snapshot, without `--seed`, printed a command that drew other outcomes. In release 0.5.0 it drew the same ones.
- **Cause:** The run took a random number for [its jump](../rounds-after-a-restore.md), and the printed command took the snapshot's seed.
- **Fix:** The launcher chooses the number, and the command has it as `--round-seed`. Always using the snapshot's seed would make all runs repeat each other's rounds, and a new seed would select other hostile validators.
- **Cost:** One option. The SDKs do not report the number, so a test that starts its own copy needs a `seed` to repeat its draws.
- **Test:** `test_repeat_command_repeats_the_draws_of_a_copy`.
