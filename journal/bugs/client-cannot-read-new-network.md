# A client could not read from a new network at its URL

- **Found by:** the fixer of [the reads behind a load balancer](sdk-reads-backward-behind-load-balancer.md), and confirmed by a model tester. It was never released.
- **Symptom:** After a new network had started on the same port, a client's writes worked and its reads timed out: "is at height=19; expected at least 311".
- **Cause:** The SDKs compared the heights of different networks.
- **Fix:** Every response has `Wildgate-Instance`, and the SDKs keep [heights per instance](../read-failover.md#heights-belong-to-an-instance).
- **Cost:** 37 bytes per response, and a few integers in a client per network that it has met.
- **Tests:** `tests/conformance/cases/progress.toml`, `test_client_reads_from_a_new_network_at_its_url`.
