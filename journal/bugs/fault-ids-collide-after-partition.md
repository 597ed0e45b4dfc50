# The sides of a partition gave two faults one id

- **Found by** reading, as a suspected bug.
- **Symptom.** By reading, `heal ID` could end another fault after the merge, and a crash could be taken for one that had been applied.
- **Cause.** Each side continued the same counter.
- **Fix.** Each machine has its own residue of the ids, and the highest id is stored.
- **Cost.** On several machines ids are not consecutive, and ending an unused id below the highest succeeds.
- **Tests.** `random_faults_restarts_and_partitions_stay_within_the_limits`.
