# A running validator never repaired a damaged block

- **Found by:** the model tester `core`.
- **Symptom:** After one flipped bit, reads got 503 without end, and nothing was pending.
- **Cause:** `read_block` only logged the damage.
- **Fix:** The log records it, and the node asks its supervisor for a restart, whose replay drops the damaged part.
- **Cost:** The validator abstains until it has recovered, and fetches the blocks after the damage again.
- **Tests:** `test_damaged_block_is_never_repaired`, `damage_to_an_open_log_is_reported`.
