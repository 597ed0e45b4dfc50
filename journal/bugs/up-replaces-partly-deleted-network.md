# `up` replaced a partly deleted network

**Found by:** the model tester `operator`.

**Symptom:** Without `validators/` and `history.json`, `up` deleted the gateway's log, the last copy of the records, and
created a new network.

**Cause:** That state was taken for an interrupted first launch. So was an error in reading a node's directory.

**Fix:** A first launch writes the history before any node starts, so node data without a history, a `network.json` or a
recorded commit now each forbid the replacement. Only `ENOENT` means absence. The replacement of an interrupted launch
removes only that launch's node directories, and a launch keeps other files in `logs/observations`.

**Cost:** None.

**Tests:** `test_up_replaces_partly_deleted_network`, `partly_deleted_or_unreadable_network_is_not_replaced`,
`launch_keeps_the_user_files_among_those_of_an_interrupted_one`.
