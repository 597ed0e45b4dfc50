# One wipe destroyed records in a backup of a running network

- **Found by:** the model tester `vaults`.
- **How it showed:** `run --from BACKUP` wiped the gateway and the last copied validator at ready. The audit reported a lost batch, and the copy did not start again.
- **Cause:** The alignment committed blocks on every validator of which only `data_shards` logs had shards. The limit on wipes assumes that a quorum has them.
- **Fix:** Each completed log gets its shards of those blocks, from a gateway's payloads or from the other validators' shards.
- **Cost:** As for [the start beside a launch fault](running-copy-with-launch-fault-never-starts.md).
- **Test:** `test_running_copy_depends_on_last_copied_logs[wipe]`.
