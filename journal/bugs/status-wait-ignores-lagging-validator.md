# `status --wait` ignored a validator that lagged

- **Found by** the model tester `operator`.
- **Symptom.** It returned 20 ms after a partition was healed, with the validator at height 4 of 218.
- **Cause.** Only a node's own `pending` counted, and a node that was cut off does not know that it lags.
- **Fix.** At a `heal`, or when its last link fault, pause or behavior ends, a validator is pending until it reports the height that was confirmed then. It verifies that commit at once.
- **Cost.** A few certificate checks per validator and `heal`.
- **Tests.** `test_status_wait_ignores_lagging_validator`, `status_waits_until_a_healed_validator_has_every_confirmed_record`.
