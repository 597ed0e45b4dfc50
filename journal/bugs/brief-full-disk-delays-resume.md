# A briefly full disk delayed a gateway's start

- **Found by** the model tester `volumes`, as a regression of [an earlier fix](restart-on-full-disk-refuses-reads.md).
- **Symptom.** With a truncated log and index, a delay of 100 ms and a disk that was full for 2 to 4 s, the gateway was ready 20 to 40 s
  after there was space, instead of 2 s.
- **Cause.** The indexer tried the disk again only after it had read all missing keys into memory. That scan fetches blocks one by one.
- **Fix.** The indexer tries the disk once per second during the scan, and drops the scan when that succeeds. The scan changes
  neither the index nor the `WriteTable`, and the disk operation is never cancelled.
- **Cost.** None. While the disk stays full, reads still wait for the scan.
- **Tests.** `test_brief_full_disk_delays_resume`.
