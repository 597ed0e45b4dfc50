# After a signer's restart, only one operator listed an early round

**Found by:** the model tester `votes`.

**Symptom:** Two operators drifted ahead. One was killed while the other was paused, which then served early rounds from the
queued partials. With that one paused again, 20 of 20 draws on such a round were not `late`. Release 0.3.0 flags none of them
either.

**Cause:** An early round was announced once, and was accepted only by an operator that had its partial in memory.

**Fix:** Every operator lists each announced round whose signature is valid, and each connection repeats the announcements.
They carry the signer's saved height, since an operator that has missed readings would otherwise flag earlier draws. Still
open: an operator serves a round before any announcement of it has arrived. Left to try: serve it only after an
acknowledgement.

**Cost:** The message `EarlyRound`. For each early round, the third operator checks one pairing and writes
`early-rounds.json`.

**Test:** `test_restarted_signer_leaves_known_draw_timely`, and `crates/operator/tests/operators/early_rounds.rs`, whose last
test shows the open part and is expected to fail.
