# `--from` compared `epoch_length` with the wrong value

**Found by:** the model tester `upgrades`.

**Symptom:** A copy of a 0.1.0 network with 34 validators refused its true `epoch_length` of 32, and accepted 34.

**Cause:** An unset value was taken for the present default.

**Fix:** It is read from the stored genesis.

**Cost:** None.

**Tests:** `copy_takes_the_epoch_length_from_the_stored_genesis`.
