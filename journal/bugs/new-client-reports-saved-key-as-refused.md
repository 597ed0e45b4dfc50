# Open: a new client reports a refusal for a key that an earlier process saved

**Found by:** a model developer, by reading. The test shows it with a real gateway and a proxy.

**Symptom:** A new client repeats a saved write with its key, gets a 401 at once, and raises `ApiError`. For the same reason, the
`saved_count` of a repeated `submit_in_batches` can be too low.

**Cause:** A client knows only its own attempts, and those that `allow_late` or `round` declares.

**Why it is open:** A first call with that key gets the same response. An unknown outcome for every call with a key would
take the definite error from all of those.

**Tests:** `test_new_client_reports_saved_key_as_refused`, which is expected to fail.
