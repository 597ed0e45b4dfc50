# A gateway that has missed many draws gives no receipt on a slow downlink

- **Found by:** the model tester `fetches`.
- **How it showed:** The machine of gateway 2 was off while gateway 0 saved 300 batches, each with a draw and 100 kB of random data. It restarted behind a downlink of 5 Mbit/s, and `/readyz` answered 200 after 0.6 s.
  Its first write had no receipt within the client's timeout of 60 s. Its log then had 8 to 11 MiB.
- **Suspected cause:** The observer fetches the batches with draws that were saved while its gateway was down, and the write's messages queue behind their shards. This was not traced.
  The result was the same with and without the [reverted fetch at a gateway's start](rolled-back-gateway-leaves-draw-pending.md).
- **Open:** It was found just before the release of 0.4.0, and no fix was tried.
- **Test:** `test_missed_draws_delay_writes_after_reboot` is expected to fail.
- **Closed:** The observer is deleted, and the test passes. A gateway now fetches only the draws that commit once it is readable, and that fetch no longer counts as a reader, for which it would fetch the whole log.
