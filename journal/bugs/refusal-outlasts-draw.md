# A refusal that outlasted the draw hid a late bet or a redraw (partly open)

- **Found by:** the model tester `arcades`.
- **Symptom:** A bet was first sent while its draw was pending, and refused once. Its retry found the draw ready, and the run passed with nothing unchecked. A refused second draw hid `redraw` alike.
- **Cause:** A held write was compared with the draws that were pending at its first attempt, and a refused one with those at its retry.
- **Fix:** The gateway stores the comparison and the arrival of an attempt that a fault refuses, and the retry takes both. A draw is matched by its `id`, since its retry may name a later round.
  A gateway that is catching up stores none, because its log shows ready draws as pending.
- **Cost:** Two stored events per such write, and up to 8,192 records in the observer's state.
- **Open:** The defect still passes if the retry goes to another gateway, has another idempotency key, or has none on a network with several gateways.
  Matching by the record alone was rejected without a trial: the refusing gateway may not learn that another has saved the retry, and would then report the equal bet of the next hand.
- **Tests:** `test_refusal_outlasts_draw_and_hides_late_bet`, `test_refusal_outlasts_draw_and_hides_redraw`, and `test_retry_on_other_gateway_hides_late_bet`, which is expected to fail.
