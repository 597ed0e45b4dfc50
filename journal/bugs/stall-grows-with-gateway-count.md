# A stall beside a slow voter grew with the count of gateways

- **Found by:** the model tester `chronicles`, on real processes.
- **How it showed:** One of 4 validators was partitioned, and a needed voter had a delay of 6 s. The first receipt took 99 to 190 s with 20 gateways, and about 40 s with one.
- **Cause:** The shortest deadline ends a view, and only the producer that ended it counted a failure. So the gateways grew their backoffs one after another. A gateway without a batch counted nothing, and ended the view in progress when it got one.
- **Fix:** A producer also counts a turn that another node ends, if its proposal may have reached a quorum and it was late for 0.75 of the base timeout. That condition keeps the backoff tied to the time that turns really take, so leaders that resign at once cannot raise it.
  A producer that was idle during failed views restores its vote backoff [like a restarted one](restarting-gateway-ends-every-view.md).
- **Cost:** A false delay now also affects an idle producer's first batch in an outage, by up to a block interval per missed view. Any commit resets that count. A first version reset it only with the producer's own commits, which would have kept an ended outage usable for the rest of the epoch.
- **Tests:** `crates/simulator/tests/stalls/many_producers.rs`, `false_delay_counts_up_to_a_block_interval_per_missed_view_and_only_until_any_commit`.

On real processes, 20 gateways now take 45 to 48 s, and 60 take 49 s. The cells have the seconds to the first receipt in the simulator, with 4 validators and 3 seeds. One busy producer takes 31 to 69 s.

| Producers | Before | Shared failures only | Both parts |
|---|---|---|---|
| 20, a request each second | 89-106 | 33-41 | 33-41 |
| 60, a request each second | 148-339 | 59-73 | 48-69 |
| 20, a request each 2 minutes, beacon on demand | 237-306 | 177-197 | 43-47 |
| 60, a request each 2 minutes, beacon on demand | 361 to over 600 | 201-219 | 44-51 |
