# An equal record that was saved before a gateway's crash was a `duplicate_write`

- **Found by:** the model tester `clocks`. It was never released.
- **Symptom:** A bet was open on gateway 0, another player's equal bet was saved through gateway 1, and gateway 0 was killed. The app resent nothing and got the finding.
- **Cause:** The search for copies started at the height of the gateway's last own write or inquiry, which could be a second old.
- **Fix:** While a write is open, the gateway stores the height of each block before that block is readable.
- **Cost:** One observer event per block while a write is open; not measured. An equal record in a block that had not reached the gateway at its crash still counts as a copy, as it does after a timeout.
- **Tests:** `test_equal_record_before_crash_is_duplicate`.

**Closed** by [the trace's checker](../trace-checker.md). Suspected. Tests: `equal_record_before_a_crash_or_a_timeout_is_only_suspected`, `test_equal_record_before_crash_is_duplicate`.
