# After a signer's restart, only one operator listed an early round

**Found by:** the model tester `votes`.

**Symptom:** Two operators drifted ahead. One was killed while the other was paused, which then served early rounds from the
queued partials. With that one paused again, 20 of 20 draws on such a round were not `late`. Release 0.3.0 flags none of them
either.

**Cause:** An early round is announced once, and is accepted only by an operator that has its partial in memory.

**Fix:** None was attempted. Left to try: repeat the announcements at each connection, and store the highest round that an
operator has signed.

**Cost:** None.

**Test:** `test_restarted_signer_leaves_known_draw_timely`, which is expected to fail.
