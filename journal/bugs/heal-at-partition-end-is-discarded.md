# `heal` and `fault` succeeded although the end of a partition discarded them

**Found by:** the model tester `lifecycle`.

**Symptom:** `heal` ran on a cut-off machine, and the partition ended during the command. It reported success on all
machines, and the majority's fault stayed in force. `fault` returned the id of a fault that was in force nowhere.

**Cause:** The command changed the minority's plan. Its own exchange then reached the majority, whose plan replaced it, and
nothing checked that.

**Fix:** A supervisor counts the replacements of its plan. Ending faults is idempotent, so it is repeated after one. A start
is not, so it fails with 503 if the new plan lacks its fault. The message on unreachable machines no longer promises that a
majority follows.

**Cost:** None.

**Test:** `test_heal_at_partition_end_is_discarded`.
