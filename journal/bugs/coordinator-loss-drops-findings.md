# A restart of the coordinator dropped a listed finding without a trace

**Found by:** the model tester `apps`.

**Symptom:** `wildgate findings` listed an `unverified_read` of a validator on the coordinator's machine. After that
machine's restart it exited with 0.

**Cause:** A new inspector learned of an earlier one's collection only from the nodes' counts of observations, which end with
their processes.

**Fix:** Each coordinator's count of findings and of undecided and unchecked requests is replicated with the fault plan. An
inspection that raises it from 0 waits for a majority. Other coordinators report at least that many unchecked requests.

**Cost:** On several machines, one evaluation of the findings per inspection. Without a majority, that one inspection takes
up to 3 s longer. The findings themselves are still lost.

**Test:** `test_coordinator_loss_drops_findings` in `tests/regressions`.
