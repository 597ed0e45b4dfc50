# An export took a wiped validator's height as evidence

- **Found by:** the model tester `quorum`.
- **Symptom:** With one of two machines lost, one validator cut off and one wiped, `export` passed with 0 of 50 records.
- **Cause:** The wiped validator counted among the `f + 1` answers that must include a voter of every confirmed block.
- **Fix:** A validator that is recovering its voting state does not answer a request for its height alone, and sends no report as a leader.
  The first fix lacked the latter, so its test failed whenever the seed made that validator the first leader.
- **Cost:** Beside such a validator, an audit on several machines waits 5 s longer.
- **Tests:** `test_remote_export_trusts_wiped_validator`.
