# A stream fell behind beside readers of large pages

- **Found by:** a comparison with the build before [chunks of 64 KiB](../outside-the-votes.md), on a network on one core.
- **Symptom:** Beside 12 clients that read pages of 10,000 records, a stream caught up from the gateway at 2,500 to 5,400 records/s instead of 137,000 to 191,000. Under 20,000 writes/s it would never reach the end of the log.
- **Cause:** Chunks and pages wait in one queue. A stream got 64 KiB for each turn, and a page 2 MiB.
- **Fix:** A chunk ends before the size of a page only once it has run for as long as it has waited. The stream then read 132,000 to 185,000 records/s. Without other readers its chunks stay small.
- **Rejected:** A separate queue for streams would not help, because pages also hold the thread.
- **Cost:** A stream that waits for its turn has large chunks again, with their page faults.
- **Test:** `stream_that_has_waited_for_another_read_gets_a_large_chunk`.
