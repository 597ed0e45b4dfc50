# Draws between two leaked rounds were late

**Found by:** the model tester `rounds`. It was a regression of [the early rounds](round-of-ended-drift-is-not-late.md).

**Symptom:** After 1,200 leaks, 60 rounds apart, timely draws on the rounds between them were `late`.

**Cause:** An operator leaked up to 4,096 future rounds, but listed 1,024, and merged the closest entries beyond that.

**Fix:** The list has space for every leak, and the limit on leaks counts those of earlier processes. From 1,024 entries on, only consecutive
rounds merge. A merge across a gap needs 5,120 separate ranges, so at least 1,024 from drifts.

**Cost:** A full list, and with it a reply and `early-rounds.json`, is five times as large.

**Test:** `no_round_between_two_leaked_ones_is_listed`.
