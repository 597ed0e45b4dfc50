# `up` hung instead of reporting too many losses

- **Found by** the model tester `operator`.
- **Symptom.** With one validator still abstaining and another's directory deleted, `up` was silent for 120 s.
- **Cause.** A validator reported a loss at its start only if it had not yet bounded its lost votes.
- **Fix.** It also reports a stored abstention that lasts after its catch-up. Counting all stored losses at launch would refuse networks whose chain already ends the abstention, or that lack only shards.
- **Cost.** None.
- **Tests.** `test_up_hangs_with_recovering_validator`.
