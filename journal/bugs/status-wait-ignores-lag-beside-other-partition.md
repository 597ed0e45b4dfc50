# `status --wait` ignored a lagging validator beside another partition

- **Found by** the model tester `wipes`.
- **Symptom.** It returned while a validator whose partition had ended lacked confirmed records.
- **Cause.** Any link fault excused a validator from catching up, and a partition gives one to every validator.
- **Fix.** Only a validator that is paused, hostile or cut off from every quorum is excused.
- **Cost.** `status --wait` also waits for a healed validator that still has a `delay`.
- **Tests.** `test_status_wait_ignores_lag_beside_other_partition`.
