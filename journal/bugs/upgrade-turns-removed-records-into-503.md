# An upgrade lowered `first_position` to a third gateway's cached records

**Found by** a model tester, before the archive was released.

**Symptom.** In release 0.5.0, gateways 0 and 1 had been wiped, and gateway 2 still had a few old records. After the upgrade the log started at those, and a reader got 503 in the gap behind them.

**Cause.** The upgrade took any loss after the first surviving record for damage, which must not move the floor.

**Fix.** Only a record of gateway 0 or 1 counts as that first one. A third gateway's records are still kept if no gap follows them.

**Test.** `test_log_starts_after_a_gap_behind_the_records_that_a_third_gateway_has_cached`.
