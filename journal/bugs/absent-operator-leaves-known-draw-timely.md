# A repeated reply voided the proof of an early round

**Found by:** the model tester `signers`.

**Symptom:** Operator 2 was paused during a drift of the others, and operator 0 was killed. A draw named an early round, and
operator 2 continued after its due time. The draw was not `late`.

**Cause:** One operator's proof counts only if it arrives before the round is due. Each repeated reply replaced the time of
arrival.

**Fix:** An unchanged entry keeps the time of its first arrival. A changed one does not, since its operator could otherwise
supply the signature once that is public.

A gateway that restarted after the due time had lost the time of arrival. Since [two operators store](../late-flag.md#early-rounds)
each early round, one report now counts unless both other operators refute it, within 2 s of the disagreement.

**Rejected:** Storing the proof with the gateway's clocks. It would not cover a wipe, a takeover or a paused gateway.

**Cost:** While one operator is unreachable, a hostile one [can flag a timely draw](late-flag-decided-after-value-is-public.md)
after its value is public.

**Tests:** `test_absent_operator_leaves_known_draw_timely` and `one_report_of_a_due_early_round_counts_unless_both_other_operators_refute_it`.
