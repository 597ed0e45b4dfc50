# A replaced holder answered 400 for invalid records under a saved key

- **Found by:** a model tester.
- **Symptom:** A paused gateway lost the write lease, and its successor saved a key. After the pause it answered invalid records under that key with 400, in 6 of 6 runs.
  That status says that the key is unused, and `PartialWriteError.saved_count` relies on it.
- **Cause:** `admit_local_write` confirmed the lease only before a 422.
- **Fix:** It does so before a 400 or 413 too.
- **Cost:** With several gateways, an invalid keyed write takes one commit, and gets 503 or 504 without a quorum.
- **Test:** `test_replaced_holder_does_not_take_a_saved_key_for_a_new_one`.
