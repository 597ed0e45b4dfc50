# A fault could not start while the coordinator was paused

**Found by:** a reading of the fix of `paused_coordinator_leaves_fault_in_force`.

**Symptom:** The request hung for 60 s, although another machine had taken over after 4 s.

**Cause:** It was forwarded to the paused machine, and only idempotent requests were repeated after a takeover.

**Fix:** A change is forwarded only after the coordinator has answered a probe, and is never sent twice. The first guess was
that the paused machine would carry out its copy of a repeated `heal` later; one trial did not show that.

**Cost:** One more round trip for a forwarded change.

**Test:** `test_paused_coordinator_blocks_new_fault`.
