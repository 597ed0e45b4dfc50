# `submit` altered records with malformed UTF-16

- **Found by:** the model tester `connectors`.
- **Symptom:** Unpaired surrogates were saved as U+FFFD, and two keys became one.
- **Cause:** `encoding_rs_io` replaces malformed input.
- **Fix:** `submit` and `verify` decode without replacement, and `submit` names the line.
- **Cost:** None.
- **Tests:** `malformed_utf16_is_refused_with_its_line`.
