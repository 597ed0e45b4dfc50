# All writers stayed slow after one gateway's slow upload had ended

- **Found by:** the model tester `timers`.
- **How it showed:** A gateway had 1 Mbit/s for 155 s during a large write, and then crashed or recovered. Another gateway's median latency stayed at 5 to 8 s for minutes, against 0.08 s before. No release has this bug.
- **Cause:** A transfer notice set the block interval for 1.5 transfer timeouts, and nothing withdrew it. The producer also announced the slowly decaying timeout again at each change of leader.
- **Fix:** Validators keep a notice per producer. The producer repeats it while a transfer runs and then withdraws it. It also ends with the connection, or 5 s after its last repeat. After a commit, only a new interruption starts one. The median is now 0.1 s in both cases.
- **Cost:** One small message per validator and second during a slow transfer. If a gateway stops without closing its connections, the other gateways depose one honest leader. A later large write can be interrupted once before its notice starts.
- **Tests:** `transfer_notice_ends_when_its_producer_disconnects`, `transfer_notice_ends_when_its_producer_withdraws_it`, `transfer_notice_expires_unless_it_is_repeated`, `transfer_notice_is_repeated_during_an_upload_and_withdrawn_after_it`, `commit_after_a_fast_upload_withdraws_the_transfer_notice_and_the_next_turn_has_none`.
