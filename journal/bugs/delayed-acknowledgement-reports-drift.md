# A delayed acknowledgement reported a drift

**Found by:** the model tester `acks`, in `a71c60a`.

**Symptom:** A leaked round fell due while its acknowledgement waited for the disk, and a timely draw on a lower round was `late`.

**Cause:** An operator counted as drifting if its clock had reached the round, which every clock has at the due time.

**Fix:** Both the sender and the recipient require that the round is not due.

**Cost:** None.

**Test:** `a_delayed_acknowledgement_shows_no_drift`.
