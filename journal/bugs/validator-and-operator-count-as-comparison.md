# One validator and one operator counted as a comparison

- **Found by:** the model tester `requests`.
- **Symptom:** An app that read a round from one of each passed, although both may lie. 0.3.0 reported it.
- **Cause:** The fix for rotating operators listed the answering nodes by round alone. It also carried only one earlier node over to a new round, which is too few for `f + 1` validators.
- **Fix:** The lists are by role too, and all nodes of the role that were asked for `latest` within 1.2 s count.
- **Cost:** None.
- **Tests:** `test_validator_and_operator_count_as_comparison` in `tests/regressions`; `validator_and_operator_are_no_comparison`, `new_round_may_fall_anywhere_in_a_comparison_of_three_validators`.
