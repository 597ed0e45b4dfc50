# An app that obeyed `Retry-After` got `redraw`

**Found by:** the model tester `apps`.

**Symptom:** Two tasks each awaited a draw on one key. One got 503 with `Retry-After: 3`, waited, and continued.

**Cause:** The time that the gateway had demanded counted as a pause of the app, whose limit is 2 s.

**Fix:** A refusal raises that draw's limit to `Retry-After` plus a backoff as long, or plus 2 s.

**Cost:** A running network lists a true `redraw` after a refusal that much later.

**Test:** `retry_after_is_no_pause_of_an_app_that_resumes_its_wait` in `crates/findings/tests/rules`.
