# Idle connections beyond the limit delayed the 503

**Found by** the model tester `access`.

**Symptom.** Behind 470 idle connections, a request got its 503 after 29 s.

**Cause.** Each took one of 16 refusal slots for a whole second, counted from its acceptance.

**Fix.** The second counts from the TCP handshake, so the waits overlap in the kernel's backlog. The 503 came after 1.3
s.

**Cost.** A connection that has waited a second in the backlog has 10 ms for its refusal, so a large upload may then get
a reset.

**Tests.** `test_idle_connections_delay_refusal` in `tests/regressions`.
