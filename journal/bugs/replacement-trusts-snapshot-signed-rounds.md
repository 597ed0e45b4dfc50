# A replacement trusted the snapshot's signed rounds

- **Found by:** a model tester.
- **How it showed:** In a network from `init --from`, two operators signed a round early and one's machine was replaced. A draw that was chosen for three aces on that round was not `late`.
- **Cause:** Each replacement starts from the snapshot's file, which had the line `complete`.
- **Fix:** A file is [trusted only within its tenure](../trust-in-signed-rounds.md).
- **Cost:** After a restore, draws wait until all three operators have run.
- **Test:** `test_replacement_does_not_trust_the_snapshots_signed_rounds`, and the history check with `--machines 5 --restored`.
