# `submit` advised a repeat after the retry window

- **Found by:** a model tester.
- **Symptom:** The advised command saved the record a second time.
- **Cause:** `submit` and `draw` replaced or extended every unknown outcome with that advice.
- **Fix:** After `retry_window_expired` they warn instead, and the network refuses the removed key.
- **Cost:** None.
- **Tests:** `test_submit_does_not_advise_the_repeat_of_a_removed_write`.
