# A thousands separator and a Windows-1252 file changed a scenario's values

**Found by:** the model tester `lifecycle`.

**Symptom:** `delay = "1,500ms"` loaded as 1 ms. In a Windows-1252 file, `key = "café"` loaded with U+FFFD, and so selected
no request.

**Cause:** The duration parser takes a comma for a decimal separator. The decoder's error flag was dropped.

**Fix:** A comma before exactly three digits is refused as ambiguous. Invalid bytes in a string value are refused with their
line; in a comment they stay harmless, so such files still load.

**Cost:** None.

**Test:** `reject_ambiguous_and_extreme_durations` and `test_scenario_in_legacy_encoding_is_misread`.
