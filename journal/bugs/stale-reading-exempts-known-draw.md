# An embedded client's reading exempted draws on a known value after a restore

- **Found by:** a model, in a review of [the fix for height replies](stale-writer-exempts-known-draw.md). No release has the fixed case.
- **How it showed:** A draw had no cutoff at a stop, and an embedded client had taken it over. That client outlived the restore. A draw at height 77
  on a drifted round then had the predicted outcome, and was not `late`. It was `late` if the client was stopped first.
- **Cause:** The client kept sending its reading of the abandoned chain, and early rounds exempted every draw up to that height. The list could also
  confirm stored heights, and its `covered_height` removed stored readings of the present chain.
- **Fix:** An operator applies the heights of an embedded client's list only if that client's process has signed a reading above the height of its first reply.
  A restore restarts the operators, and an abandoned chain has no later commit. The readings are stored as before. In the client's place, a gateway's reply
  confirms the stored heights after an operator's restart, so the anchors keep the latest one of each process.
- **Rejected:** Ignoring all readings of embedded clients. An idle gateway sends no height, so a drift would flag their timely draws.
- **Cost:** A draw that an embedded client saved before its first reply to an operator's process is exempt there only through a gateway, or after that client's next draw.
  Otherwise a drift can make it `late`, which is the safe answer. `a_drift_without_a_gateway_exempts_a_draw_from_before_the_restart` is expected to fail.
  Until the client commits again, an operator gets the same messages after a restart as after a restore, so it cannot exempt the draw only in the first case.
- **Tests:** `the_reading_of_an_embedded_client_exempts_draws_only_above_its_first_height` and
  `a_stored_height_is_confirmed_by_an_idle_gateway_but_not_by_an_embedded_client`.

## Buffered commits

- **Found by:** the model tester `uplinks`, which paused an embedded client shortly before the stop, and resumed it after the restore.
- **How it showed:** A draw on a drifted round had the predicted outcome and was not `late`.
- **Cause:** The client verified commits of the abandoned chain after its first reply, which satisfied `has_client_advanced`.
- **Fix:** An embedded client defers its reply until the commit of a batch that it signed after the request. An operator takes the height only from the reply to its last request,
  and `request_id` differs between its processes, because a buffered commit can release the reply to an earlier process. No message changes.
- **Result:** On real processes, a proxy held the commit of the client's draw until after the restore. The later draw was not `late` in 4 of 4 runs before the fix, and in 0 of 4 with it.
  Pauses alone did not reproduce the tester's order of events. A client's timely first draw stayed exempt from a drift, with and without a gateway.
- **Cost:** After an operator's restart, pause or partition, an idle embedded client postpones a drift's rounds by 5 s. Until its reply, its readings also exempt no draw that was in flight
  at the request, or that it has taken over.
- **Not covered:** A client with a gateway's key or with a `ClockFile` must stop with its network. The manual describes neither use.
- **Tests:** `a_deferred_height_reply_needs_the_commit_of_a_batch_that_follows_the_last_request` and `buffered_commits_of_an_abandoned_chain_exempt_no_draw`.

**Closed** by [cutoffs from operators](../cutoffs-from-operators.md). A commit is identified by its block's hash, and no height exempts a draw. Tests: `a_stored_time_of_another_chain_covers_no_draw` and `test_later_drift_flags_saved_draw`.
