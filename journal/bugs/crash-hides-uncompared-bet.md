# A crash hides a late bet that a lagging gateway has not compared yet

- **Found by:** the model tester `notaries`. 0.3.0 has it too.
- **Symptom:** Gateway 1 was paused while gateway 0 saved 61 draws. It then saved a late bet, and was killed just after the receipt. The final list had no finding and no unchecked request.
- **Cause (from the code):** The bet waits in `uncompared_bets` until the other gateway's batches are read. No event records that list.
- **Open:** No fix was attempted. One must store those bets, and rebuild `DrawHistory` for them after a restart. Counting them as unchecked would make a correct app's run inconclusive after a `gateway_crash`.
- **Test:** `test_crash_hides_uncompared_bet`, which is expected to fail.

**Closed** by [the trace's checker](../trace-checker.md). Proven. Tests: `crash_of_its_gateway_hides_no_late_bet`, `test_crash_hides_uncompared_bet`.
