# A lost handshake reply stalled writes

- **Found by** a model tester.
- **Symptom.** With a bare quorum, writes waited 18 to 25 s after an outage that had dropped a restarted validator's reply to the gateway.
- **Cause.** The validator aborted its end after 4 s without an RST. The gateway had no unacknowledged byte, so it waited 30 s for the reply, and no validator dials a gateway.
- **Fix.** A producer's socket sends keepalive probes from 2 s into a handshake. The RST that answers one starts the next dial. A stopped process's backlog answers them, so that wait still costs no redial.
- **Cost.** Seven more system calls per dial of a producer.
- **Test.** `test_lost_handshake_reply_stalls_commits`.
