# A gateway that had lost its log left another writer's draw pending

- **Found by:** the model tester `records`. 0.3.0 has it too.
- **How it showed:** Gateway 0 saved a draw during a beacon outage. Gateway 2 restarted after a rollback or without `chain.log`, and gateways 0 and 1 crashed.
  After the outage the draw stayed pending on validators and in exports, until a client read it from gateway 2.
- **Cause:** The scan for stored rounds skips a block without a payload, because its fetch requests the rounds. Only gateways 0 and 1 fetch without a reader,
  and the observer fetches no draw that it has already seen.
- **Failed attempt:** Once a gateway had caught up, it fetched the blocks with draws that its log lacked. That resolved the draw, also on a full disk. But a header does not name its draws' rounds,
  so it fetched every such block. The model tester `fetches` then measured writes of 18 s instead of 0.1 s after a wipe on 5 Mbit/s, and 1,579 MB instead of 475 MB with 24 gateways. That was worse, and was undone.
- **Open:** A gateway with a full disk is not ready, so it fetches those blocks only once it has space. The tester saw that case on gateway 1. No fix was tried, and it has no test.
- **Test:** `test_rolled_back_gateway_leaves_draw_pending` and `test_emptied_gateway_with_full_disk_leaves_draw_pending` are expected to fail.
