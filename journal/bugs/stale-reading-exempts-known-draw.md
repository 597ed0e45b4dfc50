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
  Otherwise a drift can make it `late`, which is the safe answer.
- **Tests:** `the_reading_of_an_embedded_client_exempts_draws_only_above_its_first_height` and
  `a_stored_height_is_confirmed_by_an_idle_gateway_but_not_by_an_embedded_client`.
- **Open:** The model tester `uplinks` paused an embedded client shortly before the stop, and resumed it after the restore. A draw on a drifted round had the predicted outcome and was not `late`, in three of three runs.
  It was `late` if the client was paused only after the stop. The inferred cause: the client verifies buffered commits of the abandoned chain after its first reply, which satisfies `has_client_advanced`. No fix was tried.
  `buffered_commits_of_an_abandoned_chain_exempt_no_draw` sends the operators that sequence, and is expected to fail.
