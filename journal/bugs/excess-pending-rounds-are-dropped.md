# Rounds beyond 65,536 pending ones were never requested again

**Found by:** reading the code. It was not run on real processes, where such a backlog takes over half an hour.

**Symptom:** A draw on such a round would stay pending until a client read it through a gateway.

**Cause:** The writer's set of rounds dropped its highest, and nothing restored them.

**Fix:** The writer remembers the lowest dropped round. Once that is due and half of the set is free below it, the gateway
scans its log again.

**Cost:** One pass over the log per 32,768 rounds of such a backlog.

**Tests:** `asks_for_a_rescan_once_a_dropped_round_is_due_and_has_room`.
