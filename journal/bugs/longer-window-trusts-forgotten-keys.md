# A copy with a longer retry window trusted keys that its original had forgotten

- **Found by:** a model tester.
- **Symptom:** A retry with a true `Wildgate-Retry-Age` of 7 s was saved again in a copy with a window of an hour.
- **Cause:** The age was compared with the copy's window, and a snapshot had no removed keys.
- **Fix:** Snapshots have the hashes, and those state the window under which keys were forgotten. [The design](../removed-keys.md).
- **Cost:** Snapshots grow by up to 128 MiB. Such a copy refuses older retries until it has run for the difference.
- **Tests:** `test_longer_window_does_not_cover_the_keys_that_were_forgotten_before_it`, `no_retry_within_the_window_or_with_its_age_is_admitted_after_its_key_was_forgotten`.
