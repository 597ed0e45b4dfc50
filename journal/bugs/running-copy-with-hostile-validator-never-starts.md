# A copy of a running network with a hostile validator did not start

- **Found by:** the model tester `disks`.
- **Symptom:** With `withhold_data` on the validator that was copied last, all others repaired shards until `up` timed out.
- **Cause:** The alignment kept blocks whose shards only that validator had.
- **Fix:** It counts only honest validators' shards and heights.
- **Cost:** None.
- **Tests:** `test_running_copy_with_hostile_validator_never_starts`.
