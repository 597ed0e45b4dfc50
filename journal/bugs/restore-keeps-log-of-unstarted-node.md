# A restore kept the log of a node that the backup had never started

- **Found by:** the model tester `mirrors`.
- **How it showed:** A scenario crashed a validator from launch. A later run healed it, and the backup was copied over the directory. The next `heal` started it on the abandoned history, whose certificates made all other validators detect a rollback, which ended the network. A copy of a running network did the same if the validator first started during the copy.
- **Cause:** A launch compared only the logs of the nodes that `history.json` lists as started.
- **Fix:** A launch treats any other node's log as it does [a wiped node's](restore-keeps-log-of-wiped-node.md), and then compares it with the rest.
- **Cost:** Such a node counts as lost until it has recovered.
- **Test:** `test_restore_keeps_log_of_unstarted_node`.
