# Replacing the only validator host started a second chain

- **Found by:** a model, by reading the code.
- **Symptom:** With `--gateway-hosts`, a fresh copy that started before the gateway's machine committed from genesis. A gateway without its log issued a second receipt for position 0.
- **Cause:** A launch is a first one if machines with a quorum of validators know no earlier incarnation, and this machine is such a quorum alone.
- **Fix:** It also needs the response of gateway 0's machine. As a replacement, its validators then have no voting state, and commit nothing.
- **Cost:** At the first launch, its nodes wait for that machine.
- **Tests:** `test_replaced_validator_host_forks_network`.
