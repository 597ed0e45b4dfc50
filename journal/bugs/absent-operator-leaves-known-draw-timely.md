# A repeated reply voided the proof of an early round

**Found by:** the model tester `signers`.

**Symptom:** Operator 2 was paused during a drift of the others, and operator 0 was killed. A draw named an early round, and
operator 2 continued after its due time. The draw was not `late`.

**Cause:** One operator's proof counts only if it arrives before the round is due. Each repeated reply replaced the time of
arrival.

**Fix:** An unchanged entry keeps the time of its first arrival. A changed one does not, since its operator could otherwise
supply the signature once that is public.

**Still open:** A gateway that restarts after the due time has lost the time of arrival, so that variant of the test is expected
to fail. Left to try: store the proof with the gateway's clocks.

**Cost:** None.

**Test:** `test_absent_operator_leaves_known_draw_timely`.
