# A validator took a gateway's payloads for its shards

- **Found by:** the model tester `disks`.
- **Symptom:** Each validator in turn got a copy of the gateway's log and reported recovery. Then none had shards.
- **Cause:** Payloads counted as present data, and the check at the start looked only for another validator's shards.
- **Fix:** Heights with payloads become missing, and are repaired.
- **Cost:** Such a start reads all data once more.
- **Tests:** `test_gateway_log_in_validator_loses_shards`.
