# An embedded client exempted draws on a known value after a restore

- **Found by:** the model tester `lotteries`. It was a regression of [the height requests](drift-waits-for-idle-gateway.md); no release has it.
- **How it showed:** An idle embedded client outlived a stop and a restore. A draw on a leaked or drifted round then had the predicted outcome, and was not `late`.
- **Cause:** The client replied with the height of the abandoned chain, and early rounds exempted every draw up to it.
- **Fix:** An operator takes the height and anchor of a reply only from a gateway, which stops with its network. An embedded client's reply only ends the wait, and its draws are covered by its readings.
- **Cost:** None. If such a client reaches the restored validators before their first view change, they detect a rollback and `up` fails, as `lotteries` also showed. That refusal prevents a fork of the client's receipts, so it stays, and the manual says to stop the client.
- **Test:** `the_height_reply_of_an_embedded_client_exempts_no_draw`.
