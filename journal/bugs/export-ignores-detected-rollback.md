# An audit counted a rolled-back log as complete

- **Found by:** the model tester `quorum`.
- **Symptom:** With one validator down and the leader's log rolled back, `export` passed with 30 of 31 confirmed records.
- **Cause:** The audit detected the rollback, but still took the log's lack of a vote as proof that no quorum had voted.
- **Fix:** One rule decides which logs have all their votes and proofs. It excludes rolled-back and empty logs, and validators that `history.json` lists as lost.
- **Cost:** None.
- **Tests:** `test_export_ignores_detected_rollback`.
