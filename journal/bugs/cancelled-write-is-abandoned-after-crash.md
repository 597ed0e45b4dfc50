# A cancelled write was `abandoned_write` if its gateway then crashed

- **Found by:** the model tester `requests`.
- **Symptom:** The client left after 0.3 s, the gateway crashed before the commit, and the run failed. 0.3.0 passed.
- **Cause:** Only the task that waited for the commit knew the attempt's end. The next process took the crash for the cause.
- **Fix:** The end of an attempt before its commit is an event, with its cause. This also covers 504 and a held write.
- **Cost:** One event for each such attempt.
- **Tests:** `test_cancelled_write_is_abandoned_after_crash` in `tests/regressions`; `attempt_that_ended_before_a_crash_keeps_its_cause`.
