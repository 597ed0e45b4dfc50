# `discard_parent` lost its turn to verified locks

- **Found by:** a model, reading the code.
- **How it showed:** The manual listed the gap.
- **Cause:** The behavior fell back to its valid proposal only for refusals with sync info or a deferred certificate. A verified lock is shown in a `SyncResponse`.
- **Fix:** It falls back for that message too.
- **Cost:** None.
- **Tests:** `discard_parent_keeps_its_turn_when_verified_locks_refuse_the_fork`.
