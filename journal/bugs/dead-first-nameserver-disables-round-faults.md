# A slow name lookup disabled `withhold_round`

Found by a model, by reading. With the first of two nameservers down, a draw that the fault had selected became `ready`.

**Cause.** The gateway had its own HTTP client, which repeated a lookup of 5 s inside each timeout of 1 s. So it reached no
operator, and its check for a log of another history reached no validator.

**Fix.** The gateway and the control client share `build_http_client`, which uses `resolve_host`. The gateway's peer connections
have resolved those hosts already.

**Cost.** None.

**Tests.** `test_dead_first_nameserver_disables_round_faults`.
