# Repeated status requests held up votes after an outage

- **Found by:** the model tester `stalls`.
- **How it showed:** 34 of 100 validators were restarted during a delay of 150 s. After its end, commits stayed stopped for 46 s.
- **Cause:** The requests accumulated at 2.5 a second, and each peer read them at 8 a second, ahead of any vote.
- **Fix:** The transport reads ahead of the limit on messages, and a long backlog keeps only the newest message of each kind. The first receipt now takes 0.06 s.
- **Failed attempts:** A fixed threshold of 12 messages dropped some of a harmless burst among 4 validators. The threshold is now 1.5 s at the peer's rate.
- **Cost:** A peer far above its limit can lose superseded messages. Reading ahead has its own budget at the same rate, so a flood can cost twice the decoding. A backlog is still read within the limit on work, nominally about 1,500 messages a second among 100 validators.
- **Tests:** `test_status_request_backlog_stalls_commits`, `a_long_backlog_is_reduced_to_the_newest_message_of_each_kind`.
