# A slow name lookup failed every connection

- **Found by:** the model tester `outside`.
- **How it showed:** With the first of two nameservers down, a restarted gateway or machine never connected, and `status` said that the network was not running.
- **Cause:** A lookup of 5 s was inside connect timeouts of 1.25 and 2 s, and its late result was discarded.
- **Fix:** `resolve_host` has one lookup per host, keeps its result, and gives the previous addresses while a lookup is slow or fails. Dials and the control client use it outside their timeouts.
- **Cost:** With a slow nameserver, a changed address takes effect one lookup later.
- **Tests:** `test_dead_first_nameserver_stops_writes`, `test_dead_first_nameserver_blocks_peer_dials`, `late_result_is_kept_and_outlasts_slow_and_failed_lookups`.
