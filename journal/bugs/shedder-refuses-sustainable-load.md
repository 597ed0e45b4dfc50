# The load shedder refuses a load that the network sustains

- **Found by:** a model tester, first with 32 networks on one machine.
- **How it showed:** After the commit latency had risen to 2 s, the gateway saved about 40 of 160 writes per second for as long as the load lasted. `bench` had a p99 of 28 to 32 s, where 0.4.0 had 2.8 s.
- **Cause:** An overload cleared the base latency, and measured it again only below a backlog of 2 MiB. The reserve of 2 MB/s alone kept more than that uncommitted, so the limit stayed at its minimum.
- **Fix:** The limit no longer depends on the latency, and applies only [behind the producer's window](../queue-limit.md). The tester's case saves 155 to 165 writes per second, with no refusal.
- **Cost:** Admitted writes wait longer in a real overload.
- **Test:** `test_sustained_load_is_not_refused_when_commits_slow_down`, which 0.5.0 fails at both longer delays, and `sustainable_load_is_not_refused_when_the_latency_rises`.
