# The retry of a pipelined bet got `bet_after_draw` (partly open)

- **Found by:** the model tester `casinos`.
- **Symptom:** A bet waited behind a held write on its connection, and then the draw was saved. The client timed out and retried the bet with its idempotency key, which was reported.
  So was the retry if a fault reset the connection, or refused the bet at its turn.
- **Cause:** A connection that ended dropped its unparsed requests, so the retry looked like a first attempt. A refusal was dated to its turn, not to the bet's arrival.
- **Fix:** A connection that ends passes its buffered writes to the write handler, marked as unserved. After the usual checks of access, each counts as a refused attempt, and none is saved. A refused or held attempt has the time of its earliest arrival.
- **Cost:** Up to 64 KiB of requests are parsed when such a connection ends. The 60 s in which an attempt explains a retry run from its arrival.
- **Open:** See [the cases that this fix missed](crash-flags-pipelined-bet.md).
- **Test:** `test_false_bet_after_draw_on_retry_of_pipelined_bet` in `tests/regressions`.
