# The SDKs hid unchecked requests

- **Found by:** the model tester `apps`.
- **Symptom:** With the gateway paused, `list_findings` returned no finding for a duplicate write.
- **Cause:** All three SDKs dropped `unchecked_request_count`.
- **Fix:** They fail if there is no finding and that count is not 0, as `wildgate findings` does.
- **Regression:** The model tester `retries` found that one unchecked request of an unknown key then failed the call for every key. With a `key`, the SDKs now leave those out.
  That hid an unchecked bet from the call for its own key, as the same tester found, so a gateway now reports the keys of such bets and draws.
- **Cost:** The test of a correct app can get that error.
- **Tests:** `test_sdk_findings_hide_unchecked_requests`, `test_list_findings_fails_for_unrelated_key`.
