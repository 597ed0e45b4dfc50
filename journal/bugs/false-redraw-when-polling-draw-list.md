# Polling the list of draws gave `redraw`

- **Found by:** the model tester `verdicts`.
- **Symptom:** An app that settled every spin through `GET /v1/draws` got two findings.
- **Cause:** Only the first listing of a draw counted.
- **Fix:** The latest listing counts. The first attempt counted any later one, and an existing test showed that a single read of the whole list then hides a redraw. So a listing counts if it repeats a request, or does not lower `from`.
- **Cost:** A spectator who polls the list sends the requests of that app, and hides the redraw of a draw that was never requested by position.
- **Tests:** `test_false_redraw_when_polling_draw_list` in `tests/regressions`; `polling_the_list_of_draws_is_waiting_for_them`.
