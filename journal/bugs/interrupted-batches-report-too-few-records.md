# After an interrupted `submit_in_batches`, `PartialWriteError` counted too few records

**Found by:** the model tester `clocks`. No release had it.

**Symptom:** `KeyboardInterrupt` ended a call after three requests, and the iterator failed in the repeat. The error counted 8
saved records of 24.

**Cause:** [An earlier fix](partial-write-error-omits-unresolved-request.md) stored the saved requests' keys only after an
`Exception`. The Rust SDK lost them in the same way if the call's future was dropped. TypeScript's `catch` covers every exit.

**Fix:** Both SDKs keep the keys unless the call succeeds.

**Cost:** A client keeps the keys of an interrupted call until it is repeated.

**Tests:** `test_interrupted_batches_report_too_few_records` and `a_refused_repeat_of_cancelled_batches_is_an_unknown_outcome`.
