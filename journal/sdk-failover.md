# Failover in the SDKs

Once an idempotency key applies to the whole network, a client may retry on any gateway. Three questions remained.

**When to wait.** A restarted gateway answers 503 with `Retry-After: 1`. Obeying that before trying another gateway would use most of the
1.5 s that a failover may take. `Retry-After` describes one server, so a client tries every gateway first, and then waits for the longest.
A 429 causes no failover, because all keyed writes share the lease holder's queue.

**Reads after a failover.** With one gateway, a client always read its own writes. Another gateway can be behind, and would answer 404 for a draw whose
receipt the client holds. A request header with a minimum height would change responses, which the optional headers must not. So the client keeps the
highest height that each gateway has shown, and asks `/readyz` before it reads from one that is below the highest. That costs one request per failover, and none otherwise.

**Which gateways.** The first version took every gateway of the descriptor. With `trusted_validator`, the last one may give false receipts, so
`network.json` now lists the verifying ones as `gateway_urls`. A network that 0.4.0 runs has no such field, and its keys are per gateway, so its clients do not fail over.

TypeScript also closes its idle connections after a timeout. With 8 pooled connections behind a NAT that had lost its state, each retry took another dead one,
and the call failed after 120 s. Python opens a new connection after a failure anyway. Rust's pool can only be replaced whole, which under overload would drop
the open connections that the gateway serves first, so it is unchanged.
