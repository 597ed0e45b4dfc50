# Rust retried on each dead pooled connection

- **Found by:** a model's reading of the code.
- **Symptom:** After a NAT had lost its state, each idle connection cost a timeout, and the timeouts double.
- **Cause:** A timeout closed only its own connection.
- **Fix:** It replaces the pool, as in TypeScript and C#. A paused gateway still costs the first timeout of 10 s: until then it looks like a slow commit, and hedging each write would double the load of an overloaded network.
- **Cost:** New connections after a timeout.
- **Tests:** `a_timeout_discards_the_idle_connections`.
