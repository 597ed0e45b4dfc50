# `except ApiError` no longer catches two refusals

**Found by:** the model tester `draws`.

**Symptom:** A program for 0.3.0 gets `PartialWriteError` for an invalid record after its first request, and `UnknownOutcomeError`
for a 401 of a draw with `round`.

**Cause:** The fixes of [hidden saved records](submit-in-batches-error-hides-saved-records.md) and of [a refusal after an unknown
attempt](api-error-after-unknown-attempt.md).

**Decision:** The change stays, with upgrade steps in the changelog. Subclasses of `ApiError` were rejected: the manual of 0.3.0
says that its write is not saved, which is false in the first case and may be false in the second. The manual now says to correct
a refusal before the call is repeated.

**Tests:** `test_partial_write_has_the_saved_count_and_the_index_in_the_whole_input` and `test_api_error_after_unknown_attempt`
assert the new errors.
