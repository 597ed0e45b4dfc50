# A correct app got `abandoned_write` after a gateway outage of over 60 s

- **Found by:** the model tester `requests`.
- **Symptom:** The app found its interrupted write through another gateway. After the restart, 63 s later, the finding said that it never read it back. 0.3.0 passed.
- **Cause:** A gateway reports the writes that a crash interrupted only at its restart, and every node forgot a reader after 60 s.
- **Fix:** Each inquiry names the time from which reads are still needed: the start of a recently reported write, or 60 s before a gateway's last answer without an interrupted write.
- **Cost:** While a gateway is down, the nodes keep their readers up to the limits on their number, and 4,096 older pages of each.
- **Tests:** `test_long_gateway_outage_forgets_lookup` in `tests/regressions`; `lookup_outlives_an_outage_of_the_gateway_that_had_the_write`.
