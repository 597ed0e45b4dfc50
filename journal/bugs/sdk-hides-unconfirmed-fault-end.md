# The SDKs hide an unconfirmed end of a fault

**Found by:** the model tester `pipelines`.

**Symptom:** The first of 4 machines is cut off during an `inject_fault` block. The block ends without an error, and
the gateway of the majority keeps the fault. After any change of faults in the majority, it also stays after the
partition.

**Cause:** The SDKs discard `unreachable_machines` in the responses to changes of faults.

**Fix:** The SDKs send each change to a machine of the majority, selected [as for
`attach`](attach-selects-cut-off-gateway.md). They repeat an end on each machine in `unreachable_machines`
that answers a probe. A minority answers 503 instead of 404 for an id that it does not know. An error for each
unreachable machine was rejected: no test could inject a fault after the loss of one machine. An error without a majority
was tried and [withdrawn](sdk-fails-in-partial-partition.md).

**Cost:** One more exchange per change. A machine that neither the majority nor the client reaches keeps its faults until it returns.

**Tests:** `test_sdk_hides_unconfirmed_fault_end` and `test_sdk_changes_faults_without_majority`.
