# Another player's awaited draw hid `redraw`

- **Found by:** the model tester `verdicts`.
- **Symptom:** One player gave up and drew again while another waited on that key, and the run passed.
- **Cause:** A draw was compared only with the first overdue one of its shape.
- **Fix:** It is compared with up to 16 that were requested by position, those without an open request first, and with one other, preferably of equal `data`. It gives at most one finding.
- **Cost:** More suspected draws during a stall, until the next inquiries acquit them.
- **Tests:** `test_awaited_draw_hides_redraw` in `tests/regressions`; `awaited_draw_hides_no_redraw_of_another_one`.
