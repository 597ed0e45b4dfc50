# A restarting gateway ended every view of a slow network

- **Found by:** a model, which simulated the ordinary faults of one of two producers. Delays of up to 20 s, one-way partitions and pauses of a producer left the other's receipts at most 0.25 s apart. Restarts did not.
- **How it showed:** `f` validators were partitioned, and a needed voter had a delay of 2 s. While one gateway restarted every 3 s, the other got no receipt in 600 s. Without restarts it took up to 21 s.
- **Cause:** Each new process began without a backoff, and ended every view before its votes arrived. The backoff needs about ten times the delay to grow.
- **Fix:** A process without a commit, in an epoch with four failed views that it has not counted, starts its vote backoff at 1.5 times the delay that more than `f` validators state. That case takes up to 27 s.
- **Cost:** After a restart in a stall, a delay that hostile validators feign takes effect at once. Honest validators must have measured it, so it is at most the time since their last commit.
- **A second case:** If proposals reach just one needed voter late, only that voter states the delay. With 10 validators, 0.5 s on its links and a restart each second, the fix gave no receipt in 400 s. Trusting one reply would let a hostile validator give its leader a turn of any length.
- **Its fix:** One reply counts up to a block interval per failed view of the epoch. Timeout certificates prove that count, and the views took at least that long, but for up to `f + 1` that end at once. So this delay too is bounded by the outage, and the bound rises while restarts end views.
- **Its cost:** After an outage of 100 s and a restart, one false reply gives turns of 9 to 15 s in place of under 1 s. A process that has not restarted reaches that in about seven failed turns.
- **Tests:** `test_restarting_gateway_ends_every_view`, `crates/simulator/tests/stalls/restarted_producers.rs`, `recovery_time_after_a_producer_restart_does_not_depend_on_the_length_of_earlier_pauses`.
