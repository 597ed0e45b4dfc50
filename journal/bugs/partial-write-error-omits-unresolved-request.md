# `PartialWriteError` reported saved records as unsaved

**Found by:** the model tester `draws`. No release had it.

**Symptom:** The iterator failed in the call that repeated an unknown outcome. The error counted 8 saved records of 16, and
following it saved 8 twice.

**Cause:** An iterator's error was reported without a look at the next request's key. In all three SDKs, the requests that a
partial write had saved were also forgotten, so a refused repeat reported none as saved.

**Fix:** Both are now an unknown outcome. A client knows only its own attempts, so on a new client the count can still be too low.

**Cost:** A client keeps the keys of a partial write until it is repeated.

**Tests:** `test_partial_write_error_omits_unresolved_request`, `test_refused_repeat_of_a_partial_write_is_an_unknown_outcome`,
their TypeScript equivalents, and `a_refused_repeat_of_a_partial_write_is_an_unknown_outcome`.
