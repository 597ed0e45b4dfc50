# An attempt that a proxy had delayed was saved long after its retry's 422

- **Found by:** a review of the test that [one deadline](../attempt-deadline.md) had replaced. The new test expected admission for inputs that the old one refused.
- **Symptom:** With `retry_window = "1s"`, a first attempt reached the gateway late and was held. Its retry got `retry_window_expired`, and a second later the first attempt was saved. A held retry did the same under any window. The rule before it refused both.
- **Cause:** Only a 422 after an attempt's deadline counted. The gateway cannot see a proxy's delay, so the deadline is late by that much, and the write's own 422 can precede it. The attempt then passed after any wait.
- **Fix:** Any 422 or takeover since the arrival counts, and the attempt is refused once its deadline has passed.
- **Cost:** A first attempt that waits for over the margin gets 503 after any takeover or 422 during the wait, not only after one beyond the margin.
- **Tests:** `test_held_attempt_that_a_proxy_has_delayed_is_not_saved_after_its_refusal`, `wait_beyond_the_deadline_is_refused_only_if_a_refusal_has_followed_the_arrival`.

## The tombstone

That fix left a delayed attempt that is decided before its apparent deadline, or arrives only after the 422. It was saved, although the app had read the log and found nothing.
No rule on time can refuse it: a first attempt has no age, so it equals a new write. The network must remember the refusal.

- **Fix:** The holder commits a request with the key and no records before it answers 422. Every gateway indexes it like a write, so it outlasts takeovers, wipes and restores, and a later attempt gets the same 422.
  The lookup and the queuing share the table's lock, so either the attempt or the tombstone has the key. That commit also confirms the lease.
- **Format:** None changes. The payload could always hold such a request. The indexer skipped batches without records, and now skips only those with the shards of an empty payload. The audit counts no tombstone as a saved key.
- **Rejected:** A set in the holder's memory, which its successor lacks. The deadline's rule stays, because a fault can hold an attempt for longer than its tombstone is retained.
- **Cost:** With one gateway, this 422 now takes a commit, and is 503 without a quorum. A write that the app repeats after the 422 needs a new key, also on a new client.
- **Limit:** `retain` removes a tombstone with its height, at the earliest one window and its margin after the 422. An attempt without an age that arrives even later is saved, as is the retry of any [forgotten key](../removed-keys.md#what-no-design-can-fix).
- **Changed tests:** A test of retention had used its refused key for a later write. The history check now accepts a 422 within the window if a retry beyond it has overtaken that attempt.
- **Tests:** `test_attempt_that_arrives_after_its_refusal_is_not_saved`, `test_copies_keep_the_refusal_of_a_key`, `tombstone_admits_no_attempt_and_is_no_receipt_at_any_stage`.
