# The Python SDK followed redirects

- **Found by:** the model tester `clients`.
- **Symptom:** With urllib3 2.2 to 2.4, a 303 turned a write into a read, and `submit_records` returned without saving.
- **Cause:** Before 2.5, a pool's `retries=False` does not disable its redirects.
- **Fix:** Each request has `redirect=False`, and a response counts as success only if it is a receipt.
- **Cost:** None.
- **Tests:** `test_python_sdk_follows_redirects`.
