# The SDKs' changes of faults fail in a partial partition, and without a majority

**Found by:** the model tester `majorities`. A regression of the fix for [an unconfirmed end](sdk-hides-unconfirmed-fault-end.md).

**Symptom:** The coordinator reaches only the first of 4 machines, and the other three are a connected majority. `start_fault`,
`end_fault` and `heal_faults` all throw. They also throw after the loss of one of two equal machines, although 0.3.0 promises that each side
of a partition accepts faults. And after `end_fault`, a machine that is cut off from the others, but not from the client, keeps the fault.

**Cause:** The first machine passed the probe for a majority, and forwarded the change to its coordinator, which demanded a majority
of its own. An end went to the majority alone.

**Fix:** No change of faults demands a majority. The error remains only for an end with an id that a minority does not know, which would
otherwise do nothing silently. The coordinator states in each exchange whether it is in a minority, and its followers then fail the probe, so
the SDKs select a machine with another coordinator. The SDKs repeat an end on the machines that have not confirmed it.

Handling the request on the first machine was rejected: two coordinators would change one plan, and that machine has no findings or timeline.

**Cost:** In a partition, an end waits for two exchanges in turn, of up to 10 s each, and for a probe of up to 2 s.
A fault starts on one side only. Until an exchange has failed, a start can still go to the
coordinator of the minority, and reaches the others through the periodic exchanges.

**Tests:** `test_sdk_fails_in_partial_partition` and `test_sdk_hides_unconfirmed_fault_end`. `test_sdk_changes_faults_without_majority` and
`the_rust_sdk_changes_faults_without_a_majority` demanded the error, and now demand the change.
