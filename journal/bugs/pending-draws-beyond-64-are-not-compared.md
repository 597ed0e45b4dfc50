# Pending draws beyond the first 64 of a scope were silently not compared

- **Found by:** a model, while reading the observer.
- **Symptom:** A late bet on such a draw, or its redraw, gave no finding and nothing unchecked.
- **Cause:** The observer dropped these draws without a trace.
- **Fix:** It keeps the last further draw of each round, which is enough to judge a bet. A draw that may repeat one of the others counts as unchecked, and so does a draw beyond 256 such rounds.
- **Cost:** An app that keeps drawing on one key with over 64 draws pending, of which further ones are overdue, is inconclusive unless it sets `scope` or ignores `redraw`.
- **Tests:** `draws_beyond_the_compared_ones_close_bets_and_make_a_later_draw_unchecked`.
