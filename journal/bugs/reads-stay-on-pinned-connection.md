# Behind a TCP load balancer, reads stayed on a gateway that was cut off

- **Found by:** a model tester.
- **Symptom:** A reader lacked a saved record for a whole partition, although each new connection would have reached a current gateway.
- **Cause:** On `Wildgate-Stalled`, the SDKs probed only their other URLs, and kept the connection.
- **Fix:** They also replace their connections to that URL. The reader had the record after 5 s.
- **Cost:** During an outage, a client that reads reconnects every 5 s. A balancer that selects the stalled gateway again costs 5 s more each time.
- **Tests:** `tests/conformance/test_pinned_connection.py`.
