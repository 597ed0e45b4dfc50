# An embedded client's draw skipped its forced outcome

- **Found by:** a model tester.
- **How it showed:** After `force-draw`, the next draw on the key was random, and the instruction forced a later one.
- **Cause:** Only the holder of the write lease applies instructions, since only it knows all uses in flight.
- **Fix:** The client refuses such a draw. A check of its own ledger would miss an instruction that was just committed, so `submit_request` first commits an empty batch. Taking the lease instead would discard the gateway's uncommitted writes at each draw.
- **Cost:** Only with `allow_forced_draws`: a draw with a key takes one more commit, and `enqueue_request` and `enqueue_write`, which cannot wait, refuse it.
- **Test:** `embedded_client_refuses_a_draw_for_which_a_forced_outcome_waits`.
