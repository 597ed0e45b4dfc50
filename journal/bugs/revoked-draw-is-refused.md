# A draw that a leader had seen was refused after a takeover

- **Found by:** a model tester.
- **Symptom:** The draw got 503 and then 422, and the SDK saved it on a later round without `late`.
- **Cause:** After a revoked attempt, a later 429 or 503 reached the app, which then did not set `allow_late`.
- **Fix:** Such a draw gets 504 instead.
- **Cost:** None.
- **Tests:** `test_draw_that_a_leader_has_seen_is_not_refused_after_a_takeover`.
