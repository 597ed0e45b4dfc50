# A gateway whose disk was full during another writer's draw leaves it pending

- **Found by:** the model tester `fetches`, on each of the four builds that it ran.
- **How it showed:** After a resume, gateway 2 had a full disk while gateway 0 saved a draw during a beacon outage. Gateway 2 became ready again with its whole log, and gateways 0 and 1 crashed.
  After the outage the draw stayed pending on validators, until a client read it from gateway 2. Without the full disk it resolved.
- **Cause, from the code:** Without an `observed_height`, the gateway's observer skips the blocks that commit while the gateway is not `Ready`, which includes `ReadOnly`.
- **Open:** It was found just before the release of 0.4.0, and no fix was tried. Observing blocks in `ReadOnly` may suffice. [A lost log](rolled-back-gateway-leaves-draw-pending.md) has the same effect.
- **Test:** `test_full_disk_during_draw_leaves_draw_pending` is expected to fail.
