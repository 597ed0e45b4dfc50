# A reply on a closed connection ended an operator's wait

- **Found by:** a model, in a review of [the height requests](drift-waits-for-idle-gateway.md). No release has it.
- **How it showed:** Only in a test of the operators' state machines. A gateway replied, lost its connection and saved a draw. A second gateway's earlier height
  then ended the wait, and a drift's round did not exempt that draw.
- **Cause:** `ReadingWait` kept a writer's reply after the connection had closed.
- **Fix:** A disconnection or a new connection removes the reply.
- **Cost:** If that gateway does not return, the wait lasts until its timeout.
- **Test:** `a_reply_on_a_closed_connection_does_not_end_the_wait`.
