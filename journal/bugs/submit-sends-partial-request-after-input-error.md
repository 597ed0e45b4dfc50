# `submit` sent a truncated request

- **Found by:** the model tester `apps`.
- **Symptom:** After its input ended inside a line, the repeated command got 422 for its key.
- **Cause:** An input error looked like the end of the input, so the earlier lines used the key of the whole request.
- **Fix:** With `--idempotency-key`, an input error ends the command before that request.
- **Cost:** None. An input that is cut between two lines is complete as far as `submit` can tell.
- **Tests:** `test_submit_sends_partial_request_after_input_error`.
