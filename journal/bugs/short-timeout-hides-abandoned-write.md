# A timeout under 1 s hid an abandoned write

**Found by:** the model tester `apps`.

**Symptom:** During a `pause`, the app gave up after 4 attempts of 0.8 s. The write was saved, and the run passed.

**Cause:** The exemption for a cancellation considered only the duration of the first attempt.

**Fix:** It now covers the time until the end of the last attempt. An attempt of 0.4 s or more under a fault that delays
commits is no cancellation either.

**Cost:** A shorter single attempt stays exempt under any fault: it can end before its commit on a healthy network too, and
[a cancellation after 0.3 s](cancelled-write-is-abandoned-after-crash.md) must pass. No rule can separate the two: under a `pause`, a task
that is cancelled after 0.3 s and one with a timeout of 0.3 s both send one request, close its connection at the same time, and send nothing more.
The gateway's response cannot provoke a difference, since neither reads it, and the fault is invisible to both. The correct app must pass, so both do. A retry, or a
second write of the records, is a difference, and is judged at any duration.

**Test:** `short_attempt_is_no_cancellation_after_retries_or_under_a_delaying_fault` in `crates/findings/tests/rules`.
