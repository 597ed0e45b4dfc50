# One operator's past drift flagged timely draws

- **Found by:** a model tester.
- **How it showed:** After one operator had drifted and another had lost its file, 10 of 10 timely draws were `late`.
- **Cause:** The copy turned one signature into two answers.
- **Fix:** [A lone drift signs nothing](../trust-in-signed-rounds.md#a-lone-drift-signs-nothing).
- **Cost:** A joint drift's round waits for one more message and an fsync.
- **Test:** `the_drift_of_one_operator_flags_no_draw_although_another_is_unreachable_or_has_lost_its_file`, `a_drift_that_ends_just_before_a_round_does_not_flag_it`.
