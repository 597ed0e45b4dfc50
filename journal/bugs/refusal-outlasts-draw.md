# A refusal that outlasted the draw hid a late bet or a redraw

- **Found by:** the model tester `arcades`.
- **Symptom:** A bet was first sent while its draw was pending, and refused once. Its retry found the draw ready, and the run passed with nothing unchecked. A refused second draw hid `redraw` alike.
- **Cause:** A held write was compared with the draws that were pending at its first attempt, and a refused one with those at its retry.
- **Fix:** The gateway stores the comparison and the arrival of an attempt that a fault refuses, and the retry takes both. A draw is matched by its `id`, since its retry may name a later round.
  A gateway that is catching up stores none, because its log shows ready draws as pending.
  At first only a retry on the same gateway did. Now a gateway also judges its refused attempt when it reads the idempotency key in another's batch. The saving gateway may have got its attempt earlier,
  so it answers the probe with that arrival, and the bet is unchecked if it has lost it. A final list waits up to 2.5 s until every gateway has read the last bet's block.
- **Cost:** Two stored events per such write, and up to 8,192 records in the observer's state. With several gateways, up to 131,072 arrival times in memory.
- **Open:** The defect still passes if the retry has another idempotency key, or has none on a network with several gateways. The requests cannot decide it.
  One app sends a bet during a draw, gets 429, and retries it after the value. Another gets the same 429, gives that bet up, and places an equal one on the next hand, so that it saves no late bet.
  Both send the same two requests at the same times, and only an equal key would join them. The second app must pass.
- **Tests:** `test_refusal_outlasts_draw_and_hides_late_bet`, `test_refusal_outlasts_draw_and_hides_redraw`, `refused_bet_is_judged_although_another_gateway_saves_it`, and
  `test_retry_on_other_gateway_hides_late_bet`, whose case with another key is expected to fail.

**Closed** by [the trace's checker](../trace-checker.md). Suspected under a new key, and proven with an operation. Tests: `refusal_that_outlasts_the_draw_hides_no_late_bet`, `test_retry_on_other_gateway_hides_late_bet`.
