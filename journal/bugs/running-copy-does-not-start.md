# A copy of a running network did not start

- **Found by:** the model tester `operator`.
- **Symptom:** `up` on an archive of a loaded network failed with "34 validators have lost their voting state".
- **Cause:** The logs that were copied later had certificates with votes that the earlier ones lacked, so those validators abstained.
- **Fix:** After an unclean stop on one machine, the supervisor looks for such a vote. If there is one, it drops the last blocks whose records no logs can restore, and gives each validator the chain up to the highest certificate.
- **Rejected:** Cutting all logs back to one moment would drop confirmed records after a real rollback. Relying on the inode to recognize a copy would miss a restore that reuses it.
- **Cost:** Each start after a SIGKILL or a power loss reads the logs once more, and holds 56 bytes per height and node meanwhile.
- **Tests:** `test_running_copy_does_not_start`, `logs_from_different_moments_resume_with_every_record_that_they_can_restore`.
