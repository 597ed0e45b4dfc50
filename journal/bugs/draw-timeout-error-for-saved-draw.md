# A repeated draw was reported as not saved

- **Found by:** the model tester `clients`.
- **Symptom:** With the gateway down, `submit_draw` with the key of a saved draw raised a plain `TimeoutError`.
- **Cause:** Failures of the reads of the status and of the saved draw's round propagated unchanged.
- **Fix:** With a caller's key, or once the gateway has said that the key is used, they are unknown outcomes.
- **Cost:** Rust cannot tell a random key from a stored one, and reports every failed status read of a draw as unresolved.
- **Tests:** `test_draw_timeout_error_for_saved_draw`, `test_failure_of_a_draw_with_a_used_key_is_an_unknown_outcome`, `a_failed_status_read_leaves_a_draw_unresolved`.
