# `--from` ignored a scenario key that had its default value

**Found by:** the model tester `lifecycle`.

**Symptom:** A copy of an on-demand network with forced draws started as one, although its scenario file had `beacon_mode =
"periodic"` and `allow_forced_draws = false`.

**Cause:** A value that equals the default counted as unset.

**Fix:** A key that the file has is set, so the conflict with genesis is refused.

**Cost:** None.

**Test:** `test_copy_ignores_explicit_scenario_keys`.
