# A long idempotency key failed in batches

- **Found by:** the model tester `apps`.
- **Symptom:** A valid key of 255 bytes got 400 in `submit`, and from the second request of `submit_in_batches` on.
- **Cause:** The key of each request appends its index.
- **Fix:** If the result is too long, the SHA-256 of the key replaces the key.
- **Cost:** None.
- **Tests:** `test_long_idempotency_key_fails_in_batches`.
