# `heal` missed a gateway that had not yet reported its supersession

**Found by:** the model tester `restores`.

**Symptom:** A replaced machine superseded its replacement's gateway and was stopped. After an immediate `heal`, the gateway
answered 503 until another `heal`.

**Cause:** The supervisor restarted the process only for a heal after its report, which came up to 1 s later, or after the
heal itself if the process was paused.

**Fix:** A superseded process is restarted if any heal has happened since its start. Each heal allows one restart, so two
live processes cannot alternate forever. The gateway also reports at once. That alone would leave the paused case.

**Cost:** A gateway that is superseded long after a heal fences back once, so the rule [holds only on a replacement](returning-machine-wins-after-heal.md).

**Test:** `test_replaced_machine_supersedes_replacement[False]`.
