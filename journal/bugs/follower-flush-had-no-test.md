# No test noticed a follower that skips its flush

- **Found by:** the review of [the offloaded fsyncs](../fsync-offload.md). The product lost nothing; this was a gap in the tests.
- **How it showed:** A build without `RWF_DSYNC` passed 12 regression tests of power losses and of failed or slow fsyncs, and the history check with `--power-loss` on 16 validators.
  A build without the asynchronous `fdatasync` passed those 12 too. It failed the history check, since its sealed segments were lost.
- **Cause:** The tests cut the power by shutting a file system down. That drops the page cache, but keeps each direct write, as if the disk had no write cache.
  On a shared disk the leader's flush also covers its followers' writes. And each of 4 validators leads or is about to, so none offloads.
- **Fix:** `test_disk_caches.py` gives each of 16 validators its own loop device, and shuts down the file system that has the images. Each device then loses what no flush has covered.
- **Test:** Each of these faults, in a scratch build, fails a test of that file.

| Fault | Result |
|---|---|
| No `RWF_DSYNC` | 4 validators have the shards of a confirmed height, instead of 11 or more |
| No asynchronous `fdatasync` | The same, for large shards |
| `RWF_DSYNC` after a buffered write | 9 validators have them, or a log is corrupt, in 3 of 3 runs |
| A completion's error is ignored | A write gets a receipt while 6 of 16 disks fail |

The unchanged build lost no record in 31 such power losses under load, with SIGSTOP and SIGKILL: on XFS, and on ext4 with a journal, without one and with `data=journal`.

**Without a test:** the write after 500 ms of the records that need no fsync. No promise depends on it. With it, all 50 logs had a record's shards 0.5 s after its receipt, and without
it 4.3 s, in one run each. A limit between the two would fail on a busy machine.
