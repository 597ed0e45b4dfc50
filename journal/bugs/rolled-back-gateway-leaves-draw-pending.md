# A gateway that had lost its log left another writer's draw pending

- **Found by:** the model tester `records`. 0.3.0 has it too.
- **How it showed:** Gateway 0 saved a draw during a beacon outage. Gateway 2 restarted after a rollback or without `chain.log`, and gateways 0 and 1 crashed.
  After the outage the draw stayed pending on validators and in exports, until a client read it from gateway 2.
- **Cause:** The scan for stored rounds skips a block without a payload, because its fetch requests the rounds. Only gateways 0 and 1 fetch without a reader,
  and the observer fetches no draw that it has already seen.
- **Failed attempt:** Once a gateway had caught up, it fetched the blocks with draws that its log lacked. That resolved the draw, also on a full disk. But a header does not name its draws' rounds,
  so it fetched every such block. The model tester `fetches` then measured writes of 18 s instead of 0.1 s after a wipe on 5 Mbit/s, and 1,579 MB instead of 475 MB with 24 gateways. That was worse, and was undone.
- **Fix:** That fetch is needed only while no gateway keeps a full copy. So a gateway fetches the missing blocks with draws only while gateways 0 and 1, and all others below it, fail `/readyz`.
  It fetches one at a time, newest first, at the rate of new draws, and asks again after each second's blocks.
- **Cost:** Each gateway from index 2 on sends gateway 0 one request every 5 s, and such a draw waits about 10 s longer than others. Nothing is fetched while gateway 0 or 1 is ready.
- **Test:** `test_rolled_back_gateway_leaves_draw_pending`. `test_emptied_gateway_with_full_disk_leaves_draw_pending` passed 16 of 16 runs before this fix too, since the scan for unstored keys fetches those blocks.
