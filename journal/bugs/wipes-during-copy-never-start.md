# A copy made during successive wipes never starts

- **Found by:** the model tester `copies`.
- **Symptom:** Two validators of four were each copied while wiped. `up` fails with "2 validators have no data".
- **Cause:** The check of the stored validators precedes the alignment, which completes only intact logs.
- **Not fixed:** The files equal those of a killed network that lost over `f` logs, whose start could lose confirmed records.
- **Tests:** `test_wipes_during_copy_never_start`, which is expected to fail.
