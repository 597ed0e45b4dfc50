# `idempotency_key_reused` named a write that was then lost

- **Found by:** a model tester.
- **Symptom:** Two claimants of one key were both told that they had lost. The log had neither claim, or that of one who got `ApiError`.
- **Cause:** A queued write sufficed for the 422, and the SDKs took it as definite.
- **Fix:** The refusal waits for that write's commit, and is 503 if the write is dropped. [The design](../one-decision-per-write.md).
- **Cost:** Without a quorum, a conflict gets no prompt answer.
- **Tests:** `test_reused_key_is_refused_only_after_the_commit_of_its_first_write`, `knows_a_key_at_every_stage_from_admission_to_the_index`.
