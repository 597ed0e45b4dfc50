# After an alignment, only the gateway had the last records

- **Found by:** the model tester `quorum`, by reading.
- **Symptom:** The audit of a copy that had just started failed `durable`, once in five runs of `test_slow_running_copy_has_corrupt_logs`.
- **Cause:** The alignment kept blocks whose payloads only the gateway's log had, and left the shards to the validators' repair. A wipe of the gateway before then lost them.
- **Fix:** It writes each validator's shards of those blocks.
- **Cost:** One encoding per such batch and validator.
- **Tests:** `test_aligned_records_are_only_in_gateway`.
