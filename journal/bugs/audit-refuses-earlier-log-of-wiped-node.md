# The audit refused a mirror with a wiped node's earlier log

- **Found by:** the model tester `mirrors`. It was a regression of [the fix for restores](restore-keeps-log-of-wiped-node.md); no release has it.
- **How it showed:** `rsync` without `--delete` kept that log, and `audit` exited with 2.
- **Cause:** The audit refused any log of a wiped node, although a launch removes only a later one.
- **Fix:** It refuses only a log that is longer than all others.
- **Cost:** None.
- **Test:** `test_launch_keeps_earlier_log_of_wiped_node`.
