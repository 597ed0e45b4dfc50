# One instruction forced two concurrent draws

**Found by:** the model tester `stalls`, on real processes. The manual had listed it as a limit.

**Symptom:** Two draws on one key through two gateways were both forced, for 10 of 10 keys.

**Cause:** That of [two consecutive draws](instruction-forces-two-consecutive-draws.md).

**Fix:** The same claim. The other gateway waits up to 32 heights for the forced draw, so that this is the first by position.

**Cost:** That wait.

**Tests:** `test_instruction_forces_two_concurrent_draws` and
`an_instruction_forces_one_of_two_concurrent_draws_and_both_proofs_verify`.
