# Accepts on a peer port had no rate limit

- **Found by:** a model, reading the code.
- **How it showed:** It was not observed. Each connection cost a task and hashes before its authentication.
- **Cause:** Only the count of pending handshakes was bounded.
- **Fix:** A port accepts 1,000 connections a second, after a burst of one per peer and 32 more.
- **Cost:** During a flood of connections, a peer's dial waits in the kernel's queue.
- **Tests:** `accepts_are_slowed_before_authentication`.
