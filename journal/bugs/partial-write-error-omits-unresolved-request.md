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

## The count on a new client

**Found by:** a model tester. A new client repeated a load of 30 records under the same key, with one field regenerated. It got `saved_count = 10`, and the documented recovery saved 20 records twice.

**Cause:** A refusal of the records counted as proof that nothing was saved under the request's key.

**Fix:** `idempotency_key_reused` now ends the call without a count. The gateway looks the key up before it refuses invalid records, so any other such refusal proves that the key is
unused, and with it every later one. Only an oversized body gets no lookup, and under the caller's key it is an unknown outcome. A new route for the lookup would have been a feature, and a second request.

**Cost:** Invalid records under a used key get 422 instead of 400, and their refusal needs the lease holder.

**Tests:** `test_invalid_records_under_a_saved_key_are_a_reused_key`, and the last two conformance cases of `batches.toml`.
