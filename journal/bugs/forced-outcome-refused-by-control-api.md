# The control API refused forced outcomes within the limits

**Found by:** the model tester `limits`.

**Symptom:** An instruction with 10,000 six-digit values got 413.

**Cause:** The 64 KiB limit for a fault's body applied to every route that is forwarded to the coordinator.

**Fix:** The route has its own limit, which follows from the largest count of values.

**Cost:** None.

**Tests:** `test_forced_outcome_refused_by_control_api` and `the_control_api_accepts_the_largest_instruction`.
