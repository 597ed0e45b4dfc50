# The fsyncs of a node's parent directories failed

- **Found by:** the model helper `heights`, in a log.
- **How it showed:** Gateways and operators warned of `Invalid argument`. Operators took each write of `round.json` for failed, and repeated it four times a second.
- **Cause:** The [fsync of that file](power-loss-forgets-published-round.md) and of `clocks.bin` took the parents from the path. A node names its directory `/proc/self/cwd`, whose parents are in procfs.
- **Fix:** The parents are opened through `..`.
- **Cost:** None.
- **Test:** `test_node_directories_are_not_synced`.
