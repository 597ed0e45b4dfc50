# A resume refused its own scenario file

**Found by:** the model tester `operator`.

**Symptom:** `probability = 0.09090909090909091` was stored as `...093`, and then differed from the file.

**Cause:** `serde_json` parses some fractions inexactly without `float_roundtrip`.

**Fix:** The feature is enabled, and the comparison allows the error that earlier releases stored.

**Cost:** Fractions within a relative 4e-15 count as equal.

**Tests:** `test_resume_refuses_unchanged_probability`, `resume_accepts_its_own_fraction_also_as_earlier_releases_stored_it`.
