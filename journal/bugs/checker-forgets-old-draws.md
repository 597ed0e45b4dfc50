# Open: the checker forgets old draws

- **Found by** reading.
- **Symptom.** With `retain`, `repeated_draw_id` covers only the last 458,752 draws, and says when it has forgotten any. Without a `scope`, a late bet is only suspected after about 131,000 other keys, and with over 8,192 draws in flight a key gets one suspected finding and no later ones.
- **Cause.** Those tables are bounded, so that a network can run without end.
- **Direction.** Keep the ids on disk for as long as their records, which would also end [the growth without `retain`](supervisor-memory-grows-with-draws.md). No fix has been attempted.
- **Test.** `test_checker_forgets_old_draws` is expected to fail. It covers the ids.
