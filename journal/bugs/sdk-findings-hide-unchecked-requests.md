# The SDKs hid unchecked requests

- **Found by:** the model tester `apps`.
- **Symptom:** With the gateway paused, `list_findings` returned no finding for a duplicate write.
- **Cause:** All three SDKs dropped `unchecked_request_count`.
- **Fix:** They fail if there is no finding and that count is not 0, as `wildgate findings` does.
- **Cost:** The test of a correct app can get that error.
- **Tests:** `test_sdk_findings_hide_unchecked_requests`.
