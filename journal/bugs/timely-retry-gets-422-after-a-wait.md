# A retry within its window gets 422 after a wait

- **Found by:** the history check's profile `retained_size` with seed 20282, on a saturated machine. No release had the bug.
- **Symptom:** With a `retry_window` of 20 s, an attempt with a stated age of 18 s waited 5 s across a takeover of the write lease, and got `retry_window_expired`. An attempt that starts within the window may get that only after the margin.
- **Cause:** [The single deadline](../attempt-deadline.md) also merged the two refusals, so an attempt whose window ended during its wait got the final one.
- **Fix:** The deadline still decides whether an attempt is refused. It gets 422 only if it was already too old at its arrival, and otherwise 503.
- **Test:** `write_is_never_admitted_after_its_refusal_or_its_forgotten_key` now requires that no attempt within the window gets 422. That failed before the fix.
