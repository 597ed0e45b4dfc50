# Partly open: a restored backup forgot an early round

- **Found by:** a model tester.
- **How it showed:** A round leaked after a backup, which was then restored over the directory. A draw with a predicted outcome was not `late`.
- **Cause:** The restore replaced each operator's only file.
- **Fix:** Early rounds are also stored under a random name. A restore elsewhere, or one that deletes later files, [cannot be fixed](../trust-in-signed-rounds.md#what-no-design-removes).
- **Cost:** One more fsync per early round.
- **Test:** `test_backup_over_the_directory_keeps_early_rounds`. `test_copy_knows_an_early_round_that_its_original_published_later` is expected to fail.
