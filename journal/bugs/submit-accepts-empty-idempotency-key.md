# `submit` accepted an empty idempotency key

- **Found by:** the model tester `apps`.
- **Symptom:** With the key from an unset variable, two equal bets were both confirmed, and saved once.
- **Cause:** The suffix made the empty key valid.
- **Fix:** A key of an invalid length is sent unchanged, and the gateway refuses it.
- **Cost:** None.
- **Tests:** `test_submit_accepts_empty_idempotency_key`.
