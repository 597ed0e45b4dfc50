# Python never completed a slow upload

- **Found by:** the model tester `clients`.
- **Symptom:** 16 MB at 700 kB/s got twelve attempts of 10 s.
- **Cause:** urllib3 reports an upload's timeout as a `ProtocolError`, which did not double the attempt timeout.
- **Fix:** It does now.
- **Cost:** None.
- **Tests:** `test_python_sdk_slow_upload_never_saved`.
