# A trusting gateway's reads had no progress headers

- **Found by:** a model tester.
- **Symptom:** `Wildgate-Height` and `Wildgate-Stalled` were absent, although the reference promises them for each read.
- **Cause:** It forwards only a list of its validator's response headers.
- **Fix:** The list has both.
- **Cost:** None.
- **Tests:** `test_trusting_gateway_states_the_progress_of_its_validator`.
