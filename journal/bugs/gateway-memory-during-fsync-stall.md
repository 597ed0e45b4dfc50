# A blocked fsync removed the bound on a gateway's memory

- **Found by** a model tester.
- **Symptom.** Every write got 200, and the gateway reached 2.1 GiB.
- **Cause.** The limit of 256 MiB of unwritten payloads was checked only after the write and its fsync had returned.
- **Fix.** It is also checked every 250 ms while they block. The backlog is still encoded at once afterwards, which doubles it briefly.
- **Cost.** None.
- **Test.** `test_gateway_memory_during_fsync_stall`.
