# An embedded client's repeated key failed every audit

- **Found by:** a model that compared the pages of the manual.
- **Symptom:** The embedded client does not look up idempotency keys, but a key that it saved twice broke `idempotency`, and so prevented every export.
- **Cause:** The audit applied the promise of gateways to all writers.
- **Fix:** For a writer that is no gateway, a repeated key is a note.
- **Cost:** None.
- **Tests:** `a_key_that_an_embedded_client_saved_twice_is_a_note`.
