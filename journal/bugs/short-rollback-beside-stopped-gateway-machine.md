# An audit passed without the last receipt while the gateway's machine was stopped

- **Found by:** the model tester `majorities`, from a lead of the model tester `archives`.
- **How it showed:** After a SIGKILL of both machines, the one log with the last commit proof lost its end. The audit on the validator host passed without that record.
- **Cause:** Only `receipt.bin` shows such a rollback, and it was on the other machine. The audit took its absence for a height of 0.
- **Fix:** Unless every gateway is local or every machine responds, the chain must reach each record for whose commit a quorum may have voted.
- **Cost:** The audit of a validator host that stopped in the middle of a commit is inconclusive until the network resumes.
  The model tester `ledgers` showed that a `down` under load suffices. A clean stop is not exempt: its logs equal those that lost the last proof afterwards, and an audit must not pass without a receipt.
- **Test:** `test_short_rollback_beside_stopped_gateway_machine`.
