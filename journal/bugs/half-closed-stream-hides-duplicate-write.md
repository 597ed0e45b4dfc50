# A half-closed stream made another client's duplicate unchecked

- **Found by:** the model tester `arcades`, in the fix for [closed streams](closed-stream-hides-abandoned-write.md). No release had it.
- **Symptom:** A spectator half-closed its stream. Another client saved a lost bet twice, which counted as unchecked instead of `duplicate_write`.
- **Cause:** Any unconfirmed read of a lost write made its finding unchecked, although even a delivered read excuses a copy only if it is a lookup that precedes the copy.
  An unconfirmed page after the copy had the same effect.
- **Fix:** `ReadUnconfirmed` has the log's height, or none for a stream. A duplicate is unchecked only if that height is below a copy's.
- **Cost:** One height per range of unconfirmed positions.
- **Tests:** `test_half_closed_stream_hides_duplicate_write`, `unconfirmed_read_makes_a_duplicate_unchecked_only_if_it_is_a_lookup_before_the_copy`.
