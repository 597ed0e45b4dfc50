# A second draw hid a late bet on another gateway

- **Found by:** the model tester `wagers`.
- **Symptom:** A late bet reached a gateway that had not read its draw yet, and was refused or held for 1 s. A second draw on its key was saved meanwhile, and the run passed.
- **Cause:** The saved bet was compared only with the last draw of its scope, which it had preceded.
- **Failed attempt:** It was compared with the first draw that was still pending, or else with the last. It still passed if the first was ready when it was saved.
- **Fix:** A gateway keeps the other writers' ready draws too, and reports the bet for each that it has read since the arrival. The inspector probes one report of a bet at a time,
  so that the bet ends one deferral and gives one finding. A bet that precedes a draw needs no probe for later ones.
- **Cost:** One observation per list of draws, and up to 16,384 draws in a gateway's memory. A bet that arrived among the middle ones of over 256 unread draws counts as unchecked.
- **Tests:** `second_draw_hides_no_bet_that_followed_the_first`, `bet_is_compared_with_each_draw_that_has_become_ready`, `test_second_draw_hides_late_bet_on_ready_draw`.
