# After a failover, `get_draw` got 404 for a draw that the client had just read

- **Found by:** a model tester.
- **Symptom:** The other gateway lagged.
- **Cause:** The SDKs took heights only from receipts, streams and the status.
- **Fix:** Each read states its height in a header. See [read-failover](../read-failover.md).
- **Cost:** After a failover, a read waits until the gateway has caught up.
- **Tests:** The conformance case "a read after a failover waits for the height of an earlier read, which the app has not seen".
