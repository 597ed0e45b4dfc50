# Partly open: an operator's stale height flagged a timely draw

**Found by:** the model tester `drifts`. `eacbba1` has it too.

**Symptom:** Operators drifted 10 s ahead, and draws named rounds beyond the drift. Two operators were paused for 20 s, or the network
was stopped for that time, before the draws had cutoffs. Then 9 of 91 draws, or the only one, were `late`.

**Cause:** An early round exempts the heights whose readings its operator had processed. One that continued or started computed rounds before it had read the
gateway's lists, and one report decides.

**Fix:** After a restart, a gap of 2 s between its inputs, or an operator's connection while it has no writer, an operator drops the partial signatures of rounds that only
a drift makes it sign. That lasts 5 s, in which every running writer reconnects, and until 2 s after the first writer has connected, but at most 30 s. Its peers repeat their requests.
To the protocol this is message loss, and no height or rule for flags changed, so it cannot exempt a draw on a known value.

The operator also [requests each writer's height](drift-waits-for-idle-gateway.md), so a running gateway exempts the draws of one that is down.

**Cost:** A drift publishes no new early round during that wait, which ends once all writers have replied. Due and leaked rounds do not wait.

**Failed attempt:** The first version waited at a start only with `was_network_ready`, which the supervisor sets only for a node's first start. A resumed draw was late in 2 of 3 runs.

**Rejected by analysis:** Storing the due round of each computation, and exempting the draws whose readings state an earlier one. After a clock step back a draw on a known value
states an earlier round too, and the guard against such steps misses a round that falls due before the operators' answers arrive.

**Why the rest is open:** An operator cannot wait for a gateway that may never return. If the draw's gateway sends its reading only after the wait, no other writer has reported the draw's height, and the drift has
reached the draw's round by then, the draw is late, which is the safe answer.
No height can be raised afterwards: the operator gets the same messages if the draw is committed just before or just after the computation, within one round.
The heights in `readings.json` would exempt the draws whose readings preceded a restart, but only once a writer has confirmed their anchors, and so need a change to entries that are
already public. That has not been tried.
The wait also does not cover a round that two drifting operators compute while the reading is in transit. A leak [has its own height](partial-overtakes-leak-selection.md).

**Tests:** `test_stale_height_flags_timely_draw`, `test_absent_gateway_leaves_stale_height`, and `a_paused_operator_processes_the_readings_before_a_drift` with its variants for a restart and a partition.
`a_reading_that_follows_the_wait_is_exempt_from_a_drift` is expected to fail.

**Closed** by [cutoffs from operators](../cutoffs-from-operators.md). Operators compare times instead of heights, so a delayed query describes the commit. Tests: `an_early_round_flags_only_the_later_blocks_that_name_it` and `test_stale_height_flags_timely_draw`.
