# `up` waited without end for a gateway that could not index its log

- **Found by:** the model tester `vaults`.
- **How it showed:** The [blocked start of a backup](running-copy-with-launch-fault-never-starts.md) still waited after 170 s, although a launch fails after 120 s without progress.
- **Cause:** After each error the gateway reopens its idempotency index, and it reported each read of that file as progress.
- **Fix:** Only an entry that the process has not read before is progress.
- **Cost:** None.
- **Test:** `test_index_retries_keep_launch_waiting`.
