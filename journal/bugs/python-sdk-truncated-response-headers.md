# Python did not retry a truncated response

- **Found by:** the model tester `clients`.
- **Symptom:** A connection that closed inside the headers gave `WildgateError` without the key, for a saved write.
- **Cause:** `http.client` takes the end of the stream as the end of the headers.
- **Fix:** An unframed 2xx or 422 whose body is empty or an incomplete object counts as a lost connection.
- **Cost:** None.
- **Tests:** `test_python_sdk_truncated_response_headers`, `test_connection_cut_at_every_byte`.
