# A repeated reply voided the proof of an early round

**Found by:** the model tester `signers`.

**Symptom:** Operator 2 was paused during a drift of the others, and operator 0 was killed. A draw named an early round, and
operator 2 continued after its due time. The draw was not `late`.

**Cause:** One operator's proof counts only if it arrives before the round is due. Each repeated reply replaced the time of
arrival.

**Fix:** An unchanged entry keeps the time of its first arrival. A changed one does not, since its operator could otherwise
supply the signature once that is public.

**Cost:** None.

**Test:** `test_absent_operator_leaves_known_draw_timely`.
