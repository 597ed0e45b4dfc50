# After a failover, a read lacked the record of a reused key's receipt

- **Found by:** a model tester.
- **Symptom:** The loser of a claim got the winner's receipt with `idempotency_key_reused`, and its next read, from a gateway that lagged, was empty.
- **Cause:** The SDKs learned the height of a receipt only with status 200.
- **Fix:** The receipt of an error raises the least height of later reads too. It does not raise `seen_height`, since `submit_draw` hides that error from the app.
- **Cost:** None.
- **Tests:** `tests/conformance/cases/progress.toml`.
