# After `down` under load, an export without two directories lacked receipts

- **Found by:** the model tester `lifecycle`.
- **Symptom:** Without the gateway's and the leader's directories, `export` passed with 397 of 400 confirmed records, after about one stop in 15.
- **Cause:** The gateway exited before the supervisor had its last confirmation, and the audit took `history.json` as complete.
- **Fix:** After a clean stop, if a gateway's log is missing and a validator's is incomplete, the audit covers each record for whose commit a quorum may have voted.
- **Cost:** Such an audit can exit with 2 until the network is resumed.
- **Tests:** `test_export_after_down_under_load_lacks_receipts`.
