# The header timeout restarted at the first byte

**Found by** the model tester `access`.

**Symptom.** A connection whose first byte came after 60 s was closed after 180 s instead of 120.

**Cause.** hyper started its own timeout when it was given the connection.

**Fix.** The exchange keeps the deadline from the start of the wait.

**Cost.** A request that starts just before the deadline must complete its headers by then.

**Tests.** `test_header_timeout_restarts_at_first_byte` in `tests/regressions`;
`first_byte_does_not_restart_the_header_timeout`.
