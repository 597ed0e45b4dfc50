# An ended fault returns after an even partition

**Found by:** the model tester `arcades`. 0.3.0 has it too.

**Symptom:** Two equal machines are partitioned, and one `inject_fault` block ends on each. Both return normally. After the partition, one of the faults is
in force again, and stays.

**Cause:** A merge of two plans kept only the `lasting` part of the losing one. An end was no more than a fault's absence from `active`.

**Fix:** A plan has the ids of the last 2,000 faults that commands have ended, and a merge applies those of the losing plan. The ids of faults that start at
launch repeat, so their ends apply neither to a later launch nor to a plan with another number of such faults. Those of a fresh copy that has met no other plan are dropped.

A merge also applies a `heal`'s cancellation of the schedule. It acts only after the partition, so the SDKs repeat an end on every side that they
reach, now also [without a majority](ended-fault-drops-next-fault.md). A repeated end changes no version, and spreads by merges alone. The first end still counts as a
change, whose stored version keeps the fault ended when the whole majority restarts.

**Cost:** Up to about 25 kB per exchange, after 2,000 ends. An end in a minority now also ends that fault in a majority that has made changes. No stored format changes, so the
ends are lost if all machines of the losing side restart. If that side has had more heals, the merge restarts failed and stopped processes, as a `heal` does.

**Tests:** `test_ended_fault_returns_after_even_partition`, and `faults_that_either_side_of_a_partition_has_ended_stay_ended` with the six tests after it.
