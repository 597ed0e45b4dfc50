# Each timeout in C# abandoned a pool of open connections

- **Found by:** a model tester.
- **Symptom:** 300 tasks held 4,700 sockets, and 3,700 after `Dispose`.
- **Cause:** Every timeout replaced the pool, and nothing disposed the old one.
- **Fix:** `ConnectionPool` counts each generation's requests, and disposes a replaced one after its last. Only a timeout in the current generation replaces it.
- **Cost:** A lock per request.
- **Tests:** `TimeoutClosesTheIdleConnections`.
