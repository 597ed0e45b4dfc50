# The SDKs hide an unconfirmed end of a fault

**Found by:** the model tester `pipelines`.

**Symptom:** The first of 4 machines is cut off during an `inject_fault` block. The block ends without an error, and
the gateway of the majority keeps the fault. After any change of faults in the majority, it also stays after the
partition.

**Cause:** The SDKs discard `unreachable_machines` in the responses to changes of faults.

**Open:** No fix has been attempted. The SDKs would have to send the change to the majority, or raise an error.

**Test:** `test_sdk_hides_unconfirmed_fault_end`, which is expected to fail.
