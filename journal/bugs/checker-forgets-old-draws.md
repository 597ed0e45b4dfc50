# The checker forgets old draws

- **Found by** reading.
- **Symptom.** With `retain`, `repeated_draw_id` covered only the last 458,752 draws, and without a `scope` a late bet was only suspected after about 131,000 other keys.
- **Cause.** Those tables were in memory, and bounded so that a network can run without end.
- **Fix.** They are [in files](../draw-history.md), up to a 32nd of `retain`: about 7 million draws with `retain = "10GB"`.
- **What remains is a limit.** No finite size holds every id, and the checker says when it has forgotten one. With over 8,192 draws in flight and no `scope`, a key whose hands overlap still gets one suspected finding.
  No late bet on such a key can be proven at any load, so only further suspicions and a proven `redraw` on it are lost. `scope` restores both.
- **Test.** `test_checker_forgets_old_draws`; `history_in_files_takes_bounded_memory_and_forgets_nothing`.
