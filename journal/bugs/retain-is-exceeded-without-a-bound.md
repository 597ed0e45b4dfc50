# A directory could exceed `retain` without a bound

**Found by** a model tester, in the documented limits.

**Symptom.** A failed or starved audit, a long beacon outage, a long retry window or a slow export stopped the removal, and the writes went on. Text logs and checkpoints were never removed.

**Cause.** Nothing connected the writes to the removal.

**Fix.** At twice the size, and at least 64 MiB above it, gateways refuse new writes with 503. A second task measures that, because the audit can take long. It also shortens the text logs.
Only [what the removal can free](refusal-of-retain-never-ends.md) counts toward that.
Refusing at the size itself would turn each short lag of the audit into an outage.

**Open.** A checkpoint has every beacon round and cutoff. `/drand` and the proofs of draws serve all rounds, and nodes join only from checkpoints that are equal byte for byte.
Dropping old rounds therefore needs a rule in the chain, since the floor is not part of it, and a new format of checkpoints. No attempt was made. The checkpoints count toward the size, so they shorten the history and do not exceed it.

**Cost.** Availability: writes that release 0.5.0 accepted beyond twice the size now wait. An idle chain still grows.

**Tests.** `test_new_writes_are_refused_while_the_removal_is_far_behind`, `test_text_logs_keep_only_their_last_lines`; `test_checkpoint_does_not_keep_the_rounds_of_removed_draws` is expected to fail.
