# A validator's log kept a gateway unready

- **Found by:** the model tester `ledger`.
- **Symptom:** With a copy of a validator's `chain.log`, the gateway never answered a retry.
- **Cause:** Shards were no payloads, but their heights did not count as missing.
- **Fix:** A read makes such a height missing, and the indexer fetches what it cannot read.
- **Cost:** None.
- **Tests:** `a_gateway_replaces_the_shards_in_a_log_from_a_validator`.
