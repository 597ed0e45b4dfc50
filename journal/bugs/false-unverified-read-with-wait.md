# A comparison with different `wait` values was an `unverified_read`

- **Found by:** the model tester `verdicts`.
- **Symptom:** An app that compared a draw across all validators got the finding.
- **Cause:** Reads were grouped by the text of their URL.
- **Fix:** They are grouped by the path and the decoded, sorted parameters, without `wait` and `from=0`.
- **Cost:** None.
- **Tests:** `test_false_unverified_read_with_wait` in `tests/regressions`; `comparison_does_not_depend_on_wait_or_on_the_form_of_the_query`.
