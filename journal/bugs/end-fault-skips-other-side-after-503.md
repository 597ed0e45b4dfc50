# `end_fault` skips the other side after a 503

**Found by:** the model tester `splits`. In 0.3.0 the fault stays too, without an error.

**Symptom:** In an even partition, `end_fault` with an id of the second side fails with 503, although the client reaches that side.

**Cause:** The SDKs repeated an end only on the `unreachable_machines` of a successful response.

**Fix:** After a 503, all three SDKs repeat the end on every machine, and fail only if none confirms it.

**Cost:** One more request to each machine before that error.

**Test:** `test_end_fault_skips_other_side_after_503`, for Python and TypeScript.
