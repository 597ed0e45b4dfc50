# Partly open: an operator's restart flagged the draw that selected a leak

**Found by:** the analysis of [the fix for leaked rounds](leaked-round-is-not-late.md). The test showed it on real processes.

**Symptom:** The draw was `late` if the operators restarted before it had its cutoff.

**Cause:** An early round's `saved_height` was not stored, because a restored backup may have other draws below that height.

**Fix:** `early-rounds.json` stores the heights with the anchors of recent readings. The next process applies a height only as far as
a writer's reading with the block hash or the process of one of those anchors shows that the chain is the same.
A writer also sends an anchor [with its height](drift-waits-for-idle-gateway.md) at each connection, so the operator needs no reading before the leak.

**Cost:** Version 2 of that file, and a write for each new reading while an exempt draw has no cutoff.

**Why the rest is open:** An operator that restarts before it has stored any anchor of the draw's gateway cannot tell its chain from a restored backup.
That takes a missed reading, and either no earlier connection with that gateway's process, or a restart of the gateway too.
The draw is then late, which is the safe answer.

**Tests:** `test_operator_restart_flags_selected_draw`, `the_anchor_of_a_height_reply_confirms_a_stored_leak_height` and `test_restored_backup_ignores_stored_leak_height`.
`an_operator_that_restarts_before_any_reading_exempts_the_selected_draw` is expected to fail.

**Closed** by [cutoffs from operators](../cutoffs-from-operators.md). The selection has the block's hash, which each operator stores before the round. Test: `a_leak_that_overtakes_the_query_exempts_the_selected_draw`.
