# In format 1, draws that waited for the beacon made other writes fail

**Found by:** the model tester `rounds`. It was a regression of [the wait for a due round's entry](format-1-draw-on-public-round-is-not-late.md).

**Symptom:** During a stall of the beacon, 40 requests of 3.5 MB with an `allow_late` draw made a write of bets get 429.

**Cause:** Each kept its share of the limit on buffered bodies while it waited for 10 s.

**Fix:** The waiting bodies may use a quarter of that limit.

**Cost:** A further such request gets its 503 at once. Its rounds are still requested, so a retry succeeds if the beacon runs.

**Test:** `test_format_1_waiting_draws_refuse_other_writes`.
