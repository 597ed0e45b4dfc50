# A lagging gateway gave a false `redraw`

- **Found by:** the model tester `dealers`. 0.3.0 has it too.
- **How it showed:** An app waited on one gateway until a slow draw was ready, and sent the next hand's draw to another, which reported it. So could a paused gateway that the app never used, for two draws that the app awaited.
- **Cause:** A gateway judged the first draw by its own log, and dated another writer's draw by its read of the batch. Only bets were compared with the other gateways' times.
- **Fix:** Every gateway states when it had the first draw ready, and when it committed the second. The earliest commit bounds the arrival, and a draw that was ready by then is not repeated.
- **Cost:** One probe per gateway and repeated draw.
- **Test:** `draw_is_no_redraw_if_another_gateway_had_the_first_ready`, `draw_arrives_no_later_than_its_first_commit`.
