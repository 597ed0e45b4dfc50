# A gateway whose disk was full during another writer's draw left it pending

- **Found by:** the model tester `fetches`, on each of the four builds that it ran.
- **How it showed:** After a resume, gateway 2 had a full disk while gateway 0 saved a draw during a beacon outage. Gateway 2 became ready again with its whole log, and gateways 0 and 1 crashed.
  After the outage the draw stayed pending on validators, until a client read it from gateway 2. Without the full disk it resolved.
- **Cause:** Without an `observed_height`, the gateway's observer skipped the blocks that committed while the gateway was not `Ready`, which included `ReadOnly`.
  Only the observer's fetch of a batch makes gateway 2 request its rounds.
- **Fix:** A gateway observes blocks whenever it answers reads. [A lost log](rolled-back-gateway-leaves-draw-pending.md) has the same effect, and remains open.
- **Cost:** A gateway with a full disk fetches other writers' new draws at the rate of a ready one.
- **Test:** `test_full_disk_during_draw_leaves_draw_pending`.
