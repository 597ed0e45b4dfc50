# A running gateway did not fetch a damaged block again

- **Found by:** the model tester `gateway`; `ledger` found the same with a full disk.
- **Symptom:** After a page of its log was zeroed, reads across it got 503 while `/readyz` was 200. A log that was deleted or damaged while the disk was full was reopened shorter, and took no further commit.
- **Cause:** Nothing acted on the damage, and the commits that had been written were no longer in memory.
- **Fix:** The gateway is restarted, and fetches what its log lacks.
- **Cost:** Its open requests end without an answer.
- **Tests:** `test_damaged_block_not_refetched`.
