# A bet that was saved twice across a gateway crash passed

- **Found by:** the model tester `verdicts`.
- **Symptom:** 504, a crash, the same bet under a new key and an exit gave `passed`.
- **Cause:** The crash made the write unchecked, which counted only once it was 5 s old, even in a final list.
- **Fix:** The gateway [stores its observations](false-abandoned-write-after-gateway-crash.md), so the write is a `duplicate_write`. A gap that remains counts at once, and a final list counts unprobed writes of any age.
- **Cost:** A final list waits up to 2.5 s for unprobed writes.
- **Tests:** `test_duplicate_write_passes_after_gateway_crash` in `tests/regressions`; `undecided_write_is_unchecked_only_if_its_finding_is_not_ignored`.
