# A replaced holder answered `retry_window_expired`, and the write was saved afterwards

- **Found by:** a review of the code.
- **Symptom:** A paused gateway lost the write lease. After the pause it refused a retry for its age with 422, and its successor then saved the first attempt, which a fault had held. That showed in 2 of 2 runs.
  An app that reads the log after this error finds no record, and sends the write again under a new key.
- **Cause:** The holder confirmed its lease before each refusal but this one. Only the holder's memory links such a 422 to the earlier attempts, and a successor covers only the refusals before its tenure.
- **Fix:** This refusal waits for the same confirmation, so it precedes the next tenure.
- **Cost:** With several gateways it takes one commit, and is 503 without a quorum.
- **Test:** `test_held_write_is_not_saved_after_a_replaced_holder_has_refused_its_retry`.
