# With `retain`, a fault that held a write beyond the retry window dropped it

**Found by** a model tester, in the unreleased [rule on an attempt's wait](write-is-saved-after-retry-window-expired.md).

**Symptom.** With `retry_window = "1s"`, `save_late` saved nothing, and a `hold_write` of 2 s ended with 503.

**Cause.** Every wait beyond the window was refused, although the rule is needed only after a retry has got 422.

**Fix.** The lease holder keeps the time of its last such 422, which is at least the start of its tenure. It refuses only attempts that arrived before then.
Exempting a fault's delay would be wrong: `save_late` does not hold the retries at other gateways.

**Cost.** One time covers all keys, so the 422 of another key, or a move of the lease, still drops a write that is held for longer than the window.

**Tests.** `test_write_that_a_fault_holds_beyond_the_window_is_saved`, `test_held_write_is_not_saved_after_the_former_holder_has_refused_its_retry`,
`wait_beyond_the_deadline_is_refused_only_if_a_refusal_has_followed_the_arrival`. [One deadline](../attempt-deadline.md) has since replaced this rule.
