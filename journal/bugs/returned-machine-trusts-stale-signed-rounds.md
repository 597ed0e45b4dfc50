# A machine that returned trusted its old signed rounds

- **Found by:** a model tester.
- **How it showed:** A replacement signed a round early, and the original machine then took its place again. A draw on that round was not `late`. Release 0.4.0 flagged it.
- **Cause:** Nothing told the operator that another directory had signed with its share.
- **Fix:** The [tenure](../trust-in-signed-rounds.md) includes the generation of the machine's admission. An operator starts only once its machine is admitted, and restarts when the generation changes.
- **Cost:** Such an operator answers only once it has reached both others.
- **Test:** `test_returned_machine_does_not_trust_its_signed_rounds`, `a_draw_on_a_known_value_is_late_although_an_operator_returns_to_an_old_file`.
