# The history check required an expired draw to be saved

**Found by** the history check's profile `retry_window`, with seed 60135.

**Symptom.** It failed under `draws` in a restored copy. A draw had got 503 and then 422 `round_due` in the original. Its retry in the copy, with `allow_late` and an age of 154 s, timed out after 0.2 s. The next one got 422 `retry_window_expired`, and the draw was not saved. All those answers are true.

**Cause.** The check required that a draw with any `allow_late` attempt is saved, and left out only the attempts that had got `retry_window_expired`. That answer now waits for [a tombstone's commit](delayed-attempt-is-saved-after-its-refusal.md), so such an attempt can time out first.

**Fix.** A draw whose retries have ended with that answer need not be saved, as already held for a write with only unknown outcomes. Its other statuses are checked as before.
A model reviewer added that such an attempt's tombstone can refuse a delayed one although its own 422 never arrives, so the check no longer requires that 422.

**Gaps.** The same reviewer read two older ones. The check accepts a saved draw whose `allow_late` attempts all got 503, and skips its rules on `lose_response` and on invalid requests if only an expiry has ended the retries.

**Tests.** `tests/history_check/test_write_checks.py`.
