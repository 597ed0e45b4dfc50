# An interrupted first launch of a restored network never resumed

- **Found by:** a model tester.
- **Symptom:** After Ctrl-C while the validators of the gateway's machine opened their logs, they waited for a quorum without end.
- **Cause:** The gateway's restored height counted as a commit. Validators that had not stored their first voting state then counted as having lost it.
- **Fix:** Only the height of a ready node counts. In a restored network, that takes a quorum with voting states.
- **Cost:** None.
- **Tests:** `test_interrupted_restore_on_machines_never_resumes`.
