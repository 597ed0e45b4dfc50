# A correct app got `abandoned_write` when its gateway's machine was lost

- **Found by:** the fix of [the same bug after a crash](false-abandoned-write-after-gateway-crash.md), which left this case.
- **Symptom:** The app retries a lost write after a long pause and gets its receipt. The machine is lost within a second, and the finding stays.
- **Cause:** Until the next inquiry, only that machine knew of the answer.
- **Fix:** A gateway sends each answered retry, and the first read of each probed write, to the operators on other machines, and delays the response until they have it. The coordinator collects these with the operators' other observations. Counting all of a lost gateway's abandoned writes as unchecked was rejected: it erases true findings, and the correct app would be inconclusive.
- **Cost:** On several machines, such a response takes one more round trip, or 1 s once when an operator has become unreachable. A stream's event does not wait.
- **Tests:** `test_false_abandoned_write_after_lost_machine` in `tests/regressions`.
