# A slow or stalled upload outlived its key

- **Found by:** a model tester.
- **Symptom:** A retry that started 1 s after the first attempt and took 40 s got a second receipt.
- **Cause:** The header's age ended at the first byte, and the deadline started at the last.
- **Fix:** An attempt has one time, that of its first byte. [The design](../removed-keys.md).
- **Cost:** Once keys are forgotten, a slow attempt without the header can get 503.
- **Tests:** `test_upload_counts_toward_the_age_of_an_attempt`, `age_includes_the_upload_in_each_form_of_request`.
