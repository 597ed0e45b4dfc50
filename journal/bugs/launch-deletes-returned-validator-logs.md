# A launch deleted every validator's log

- **Found by:** the model tester `mirrors`. It was a regression of [the fix for restores](restore-keeps-log-of-wiped-node.md); no release has it.
- **How it showed:** `validators/` was unreachable during `down`, while the gateway was crashed. After it had returned, `up` removed all logs.
- **Cause:** The stop listed every node without files as wiped, and the gateway's older log alone counted as the state to return to.
- **Fix:** A stop lists only the targets of a wipe, and a launch removes a log only beside a quorum of intact ones.
- **Cost:** None.
- **Test:** `test_launch_deletes_returned_validator_logs`.
