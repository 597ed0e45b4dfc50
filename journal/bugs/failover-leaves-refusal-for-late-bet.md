# A refusal whose retry another gateway has saved hides a late bet

- **Found by:** the model tester `clocks`. 0.3.0 has it too.
- **Symptom:** Gateway 0 refuses a bet, and its retry with the same key is saved through gateway 1. An equal bet with a new key follows the draw within 60 s of the refusal, and the run passes.
- **Cause:** A deferral ends only by a retry on its own gateway or by the probe of a late bet. No gateway learns of the timely writes of another.
- **Fix:** For 60 s after it has refused or held a bet with a key, a gateway searches the others' batches for that key, and ends the deferral. The search can lag the late bet, so a bet that only an equal record explains is probed on its own gateway too, which answers once it has searched up to the bet's height.
- **Cost:** In that time, the gateway decompresses the others' batches. Gateways from index 2 on fetch them at a bounded rate, and miss a retry in a batch beyond it. Counting the bet as unchecked then would make a correct app that retries under a new key inconclusive.
- **Tests:** `test_failover_leaves_refusal_for_late_bet` in `tests/regressions`; `refusal_explains_no_bet_after_another_gateway_has_saved_its_retry`.
