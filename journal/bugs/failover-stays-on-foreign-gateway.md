# After one failover to another network, a client failed forever

- **Found by:** a model tester.
- **Symptom:** Another network had taken the port of gateway 1, and each later call got its 421.
- **Cause:** The client stayed with any gateway that answered.
- **Fix:** 401, 403 and 421 cause a failover, and are final only if all gateways answer so.
- **Cost:** A wrong token costs one request per gateway, and is reported only at the timeout while a gateway is down.
- **Tests:** The conformance cases "a client returns from another network at a gateway's address" and "a refusal of the client is final if all gateways answer so".
