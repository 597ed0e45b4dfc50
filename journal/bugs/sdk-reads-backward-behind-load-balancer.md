# Behind a load balancer, a read lacked the client's own record

- **Found by:** a model tester.
- **Symptom:** With nginx before two gateways and no fault, 0.1 to 1% of the reads after a receipt were empty, and `wait_for_draw` got 404.
- **Cause:** The SDKs compared the highest height that a URL had ever shown, not that of the response.
- **Fix:** They check `Wildgate-Start-Height` of [each response](../read-failover.md#the-check-moves-to-each-response), and retry.
- **Cost:** A backoff per discarded response. A client does not read from a new network at its URL until that has the old height.
- **Tests:** `tests/conformance/cases/progress.toml`.
