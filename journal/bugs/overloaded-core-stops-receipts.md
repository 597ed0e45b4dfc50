# Above a busy core's capacity, receipts stop

- **Found by:** a model, which looked for a deterministic case of the latency on busy hosts.
- **How it shows:** 100 honest validators share one simulated core with a busy loop. In 4 seeds, the longest time without a receipt is 0.9 to 1.9 s at 10,000 records/s, and 11 to 77 s at 20,000.
  There, every turn ends with a timeout certificate, and a block costs 450 to 1,060 ms of CPU time in place of about 75. The [model](../../crates/simulator/README.md#latency-under-load) shows such a collapse, but not its size.
- **Probable cause:** Each successor of a deposed leader receives and proposes the whole backlog, which takes the core from the votes.
- **Fix:** None was attempted. [Earlier changes](../scarce-cores.md) moved the load at which it starts.
- **Test:** `receipts_continue_on_a_busy_core_above_its_capacity`, expected to fail.
- **Closed** by [a window on what a new leader receives](../leader-change-cost.md#overload). The longest gap in six seeds fell from 16 s to 2.5 s.
