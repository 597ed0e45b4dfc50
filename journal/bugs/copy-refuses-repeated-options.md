# A copy did not resume with the options that had created it

**Found by:** the model tester `lifecycle`.

**Symptom:** After `up --from DIR --scenario hostile` and `down`, `up --scenario hostile` was refused if the original's
genesis had a value other than the default.

**Cause:** A copy inherits the unset keys of genesis, and the check at a resume compared them with their defaults.

**Fix:** The resume of a copy uses the rule that created it.

**Cost:** None.

**Test:** `test_copy_refuses_repeated_options`.
