# A write was saved after its retry had got `retry_window_expired`

**Found by** a model tester, in the unreleased rule on an attempt's age.

**Symptom.** A gateway was paused for longer than the retry window. The retry on another gateway got 422, and the app read the log as that error advises. It found no record and sent the write under a new key.
The first gateway then resumed, and saved the first attempt.

**Cause.** A retry was refused for its stated age alone. An attempt without that header passed after any wait, as long as no key was forgotten.

**Fix.** An attempt's wait counts toward the window too, and beyond it the attempt gets 503. So once one attempt is refused for its age, all earlier ones are.
The alternative, to admit any retry while no key is forgotten, would make the documented 422 depend on the log's size.

**Cost.** With `retain`, a keyed write that waits for a whole window before its admission [can be refused](short-window-drops-held-write.md).

**Tests.** `test_first_attempt_is_not_saved_after_its_retry_was_refused`, `no_earlier_attempt_is_admitted_after_a_retry_was_refused_for_its_age`.
