# An attempt that a proxy had delayed was saved long after its retry's 422

- **Found by:** a review of the test that [one deadline](../attempt-deadline.md) had replaced. The new test expected admission for inputs that the old one refused.
- **Symptom:** With `retry_window = "1s"`, a first attempt reached the gateway late and was held. Its retry got `retry_window_expired`, and a second later the first attempt was saved. A held retry did the same under any window. The rule before it refused both.
- **Cause:** Only a 422 after an attempt's deadline counted. The gateway cannot see a proxy's delay, so the deadline is late by that much, and the write's own 422 can precede it. The attempt then passed after any wait.
- **Fix:** Any 422 or takeover since the arrival counts, and the attempt is refused once its deadline has passed.
- **Cost:** A first attempt that waits for over the margin gets 503 after any takeover or 422 during the wait, not only after one beyond the margin.
- **Still open:** A delayed attempt that is decided before its apparent deadline, or arrives after the 422, is saved. That needs a delay of more than the window minus the margin for a first attempt, which is any delay under a window of 1 s.
  Remembering the refused keys would close it for one holder.
- **Tests:** `test_held_attempt_that_a_proxy_has_delayed_is_not_saved_after_its_refusal`, `wait_beyond_the_deadline_is_refused_only_if_a_refusal_has_followed_the_arrival`.
