# A gateway's restart reset `count` and `once_per_kind`

- **Found by:** the model tester `history`.
- **Symptom:** A fault with a `count` of 10 selected 19 requests.
- **Cause:** The counters were in the gateway's process.
- **Fix:** They are a hash table in a file in memory, which the supervisor holds and passes to each of its gateways.
- **Cost:** A file lock and a read for each matching fault of a request. A gateway that SIGSTOP stops within that lock blocks the matching requests of the machine's other gateways. A request that is selected and not yet affected at a crash uses up its turn.
- **Tests:** `test_fault_count_resets_after_gateway_crash` in `tests/regressions`; `counter_in_use_outlives_any_number_of_others_in_its_bucket`.
