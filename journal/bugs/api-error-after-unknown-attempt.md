# A saved write ended with a definite error

- **Found by:** the model tester `clients`.
- **Symptom:** `ApiError` 401 after a lost receipt, or 500 from a proxy, for saved writes.
- **Cause:** Only a timeout became an unknown outcome.
- **Fix:** Any final error after an attempt that may have been admitted is an unknown outcome, unless the gateway has refused the records themselves.
- **Cost:** A 500, and a 401 with `allow_late`, are no longer an `ApiError`.
- **Tests:** `test_api_error_after_unknown_attempt`, `test_api_error_after_status_500`, `test_connection_cut_at_every_byte`, `a_refusal_after_a_response_cut_at_any_byte_is_an_unknown_outcome`.
