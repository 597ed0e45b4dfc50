# A failed repair counted as a recovery

- **Found by** the model tester `core`.
- **Symptom.** Wiped validators with a 12 s delay left `lost_validators` with no height repaired. Further wipes were accepted, and destroyed confirmed batches.
- **Cause.** The first failed group ended the "first pass", which both allowed votes and cleared `pending`.
- **Fix.** Votes are allowed as before. The repair is complete only once every height is fsynced up to the one at which the validator was fresh and had its voting state.
- **Cost.** A validator stays pending, and blocks wipes, for as long as a batch is unavailable.
- **Tests.** `test_failed_repair_counts_as_recovered`.
