# After a signer's restart, only one operator listed an early round

**Found by:** the model tester `votes`.

**Symptom:** Two operators drifted ahead. One was killed while the other was paused, which then served early rounds from the
queued partials. With that one paused again, 20 of 20 draws on such a round were not `late`. Release 0.3.0 flags none of them
either.

**Cause:** An early round was announced once, and was accepted only by an operator that had its partial in memory.

**Fix:** Every operator lists each announced round whose signature is valid, and each connection repeats the announcements.
They carry the signer's saved height, since an operator that has missed readings would otherwise flag earlier draws. That left an
isolated operator, which served a round before any announcement had arrived. So a round is now released only once
[two operators have stored it](../late-flag.md#early-rounds), and the announcement is repeated every second until then.

**Cost:** The messages `EarlyRound` and `EarlyRoundAck`. For each early round, the third operator checks one pairing and writes
`early-rounds.json`. The release waits for a round trip and an fsync, or for the due time if two operators cannot write.

**Tests:** `test_restarted_signer_leaves_known_draw_timely`, `test_unstored_early_round_is_public` and
`crates/operator/tests/operators/early_rounds.rs`.
