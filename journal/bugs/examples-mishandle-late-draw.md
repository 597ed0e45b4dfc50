# The example `high_card` refunded a late draw

- **Found by:** a model tester.
- **Symptom:** Whoever delayed the draw's write cancelled the hand. It stored no round either, and `dice` ignored `late`.
- **Cause:** The examples did not follow rule 3 of the guide to fair draws.
- **Fix:** The neutral dealer uses the outcome and stores its round. The house of `dice` forfeits.
- **Cost:** None.
- **Tests:** `test_example_has_no_finding_under_app_suite`, where the first draw is late, and the test of `dice` under the same fault.
