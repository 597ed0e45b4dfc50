# A slow write is blamed on a later crash

Found by a model tester. The leader crashed 1.3 s after the write had ended.

**Cause.** The event is the leader's whole turn, which overlaps the write.

**Fix.** A slow write names a leader's turn with only the faults that overlap the write, and omits an honest leader's turn if none does.

**Cost.** None.

**Test.** "a slow write is not blamed on a crash after its end" in `tests/dashboard/regressions.test.ts`, and `spike_names_a_crash_of_the_leader_only_if_its_write_was_waiting`.
