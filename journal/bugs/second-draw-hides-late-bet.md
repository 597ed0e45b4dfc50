# A second draw hid a late bet on another gateway (partly open)

- **Found by:** the model tester `wagers`.
- **Symptom:** A late bet reached a gateway that had not read its draw yet, and was refused or held for 1 s. A second draw on its key was saved meanwhile, and the run passed.
- **Cause:** The saved bet was compared only with the last draw of its scope, which it had preceded.
- **Fix:** It is compared with the first draw that the gateway has read since its arrival and that is still pending, or else with the last.
- **Cost:** One more search of the pending draws per such bet.
- **Open:** The bet still passes if the first draw is ready when the bet is saved. Taking the first draw regardless would hide a bet that follows its value and the second draw.
  One probe per draw was not tried: the gateways' answers name only the bet's position, so it needs another inquiry format.
- **Tests:** `second_draw_hides_no_bet_that_followed_the_first`, and `test_second_draw_hides_late_bet_on_ready_draw`, which is expected to fail.
