# A loopback host beside remote machines hung the launch

- **Found by** a model tester.
- **Symptom.** A `join` on the rendezvous's own host joined as 127.0.0.1, and the launch failed after 120 s without naming the cause.
- **Cause.** Only a loopback host that connected from another address was refused.
- **Fix.** The launch fails at once if some hosts, but not all, are loopback addresses, and names `--host`. No single `join` can be refused earlier, since a network of only loopback hosts is valid.
- **Cost.** Machines on one host can no longer mix loopback and other addresses.
- **Test.** `test_loopback_host_joins_remote_network`.
