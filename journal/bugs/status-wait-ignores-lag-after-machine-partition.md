# `status --wait` succeeded while a validator lagged after an outage of its machine's link

**Found by:** the model tester `lifecycle`.

**Symptom:** After the link had returned, `status --wait` exited with 0, and that machine's validator served 0 of 100 records
for up to 0.6 s more.

**Cause:** A validator got a height to catch up to only at the end of a fault, or at `heal`.

**Fix:** Once nothing else is pending, `status --wait` has all machines give their validators the confirmed height. Two
designs were rejected. Reacting to a machine that answers again misses outages shorter than the connect timeout. Comparing
the reported heights in the command would add up to 8 s to each call, since an idle validator verifies and reports late.

**Cost:** Two exchanges between the machines, and one signature check per validator, for each `status --wait`.

**Test:** `test_status_wait_ignores_lag_after_machine_partition`.
