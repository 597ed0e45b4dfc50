# The supervisor logged in a tight loop without free descriptors

- **Found by:** a model developer.
- **Symptom:** With a node down and the supervisor at EMFILE, `supervisor.log` grew by 20 MB in 3 s, with "cannot watch the listeners".
- **Cause:** The supervisor duplicates a stopped node's listeners to close its connections. That error counted as the node's failure, and the loop repeated it at once.
- **Fix:** It is retried after 50 ms, like an error of `accept`. The accept loops of the HTTP server and the transport already had a delay.
- **Cost:** None.
- **Tests:** `test_supervisor_spins_without_free_descriptors`.
