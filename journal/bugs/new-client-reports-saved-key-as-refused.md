# A new client reported a refusal for a key that an earlier process had saved

**Found by:** a model developer, by reading.

**Symptom:** A new client repeated a saved write with its key, got a 401 at once, and raised `ApiError`. For the same reason, the
`saved_count` of a repeated `submit_in_batches` could be too low.

**Cause:** A client considered only its own attempts, and those that `allow_late` or `round` declared.

**Fix:** Under a key that the caller supplies, an error is definite only if the gateway refuses the records or the key themselves,
as it then has for every earlier attempt. This replaced the clients' memory of the saved requests of `submit_in_batches`.

**Cost:** A first call with the caller's key and a wrong token has an unknown outcome, since it gets the same response as a repeat.

**Programs of 0.3.0:** In Rust, every unknown outcome is a `RetryTimeout`, the variant that they match. An error that is also an
`ApiError` would tell them that the write is not saved, so the Python and TypeScript classes stay separate. `data` cannot be a
`Box<RawValue>` again: each safe constructor of serde_json 1.0.158 refuses a valid record with its reserved key, and
`from_string_unchecked` panics on it in a debug build.

**Tests:** `test_new_client_reports_saved_key_as_refused`, `a_refusal_is_definite_only_with_a_generated_key`.
