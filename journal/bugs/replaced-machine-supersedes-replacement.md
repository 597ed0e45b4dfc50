# A replaced machine that started once more left no gateway

**Found by:** the model tester `lifecycle`.

**Symptom:** The old machine ran for 4 s beside its replacement. Its gateway superseded the replacement's, which then
answered 503 also after `heal` had succeeded.

**Cause:** A superseded process was restarted only after an adoption.

**Fix:** On several machines, `heal` restarts it. Refusing the start of an earlier incarnation was rejected: after a fresh
copy has been started by mistake, that would bar the intact directory, whose validators may hold the only shards.

**Cost:** None.

**Test:** `test_replaced_machine_supersedes_replacement`.
