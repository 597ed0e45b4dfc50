# Two coordinators wiped more than `f` validators

- **Found by** the model tester `stalls`.
- **Symptom.** Two machines that reached a third but not each other both accepted a wipe of `f`.
- **Cause.** A wipe only read a majority's losses, and announced nothing first.
- **Fix.** Every limited fault is first reserved with a majority. Conflicting machines release their reservations and retry after a random delay, so one succeeds.
- **Cost.** One more round trip per wipe. A machine that is lost during it keeps its reservation until it or its replacement starts.
- **Tests.** `test_concurrent_wipes_exceed_limit`, `random_faults_restarts_and_partitions_stay_within_the_limits`.
