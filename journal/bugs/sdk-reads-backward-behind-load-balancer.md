# Behind a load balancer, a read lacked the client's own record

- **Found by:** a model tester.
- **Symptom:** With nginx before two gateways and no fault, 0.1 to 1% of the reads after a receipt were empty, and `wait_for_draw` got 404.
- **Cause:** The SDKs compared the highest height that a URL had ever shown, not that of the response.
- **Fix:** They check `Wildgate-Start-Height` of [each response](../read-failover.md#the-check-moves-to-each-response), and retry.
- **Cost:** A backoff per discarded response. It caused two bugs: with [a new network at the URL](client-cannot-read-new-network.md), and with [the trusting gateway](trusting-gateway-reads-time-out.md).
- **Tests:** `tests/conformance/cases/progress.toml`.
