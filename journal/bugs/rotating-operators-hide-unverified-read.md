# Rotating operators hid `unverified_read`

- **Found by:** the model tester `verdicts`.
- **Symptom:** An app took each round from one operator through `/public/latest`, and passed.
- **Cause:** Equal URLs counted as a comparison at any distance in time.
- **Fix:** An operator reports the round of its answer. Reads are compared if they got one round, or asked for `latest` within 1.2 s.
- **Cost:** An operator parses its own answer to `latest`.
- **Tests:** `test_rotating_operators_hide_unverified_read` in `tests/regressions`; `latest_round_is_compared_only_with_the_same_round_or_at_the_same_time`.
