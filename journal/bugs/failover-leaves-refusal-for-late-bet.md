# A refusal whose retry another gateway has saved hides a late bet (open)

- **Found by:** the model tester `clocks`. 0.3.0 has it too.
- **Symptom:** Gateway 0 refuses a bet, and its retry with the same key is saved through gateway 1. An equal bet with a new key follows the draw within 60 s of the refusal, and the run passes.
- **Cause:** A deferral ends only by a retry on its own gateway or by the probe of a late bet. No gateway learns of the timely writes of another.
- **Fix:** None was attempted. It needs a search of the other gateways' batches for the refused idempotency key.
- **Tests:** `test_failover_leaves_refusal_for_late_bet`, which is expected to fail.
