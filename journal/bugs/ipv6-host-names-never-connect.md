# Host names with only IPv6 addresses formed no network

- **Found by:** the model tester `outside`.
- **How it showed:** Every `up` succeeded, and `status --wait` said that the network was not running.
- **Cause:** A machine with a host name listened on `0.0.0.0`.
- **Fix:** It listens on the dual-stack `::`, unless it has no IPv6.
- **Cost:** Such a machine is now reachable over IPv6 too.
- **Tests:** `test_ipv6_host_names_never_connect`.
