# A draw that `expire_round` had delayed withheld its round although it was refused

- **Found by:** a model tester, by reading.
- **How it showed:** `expire_round` in mode `late` and `withhold_round` selected one draw, which the holder of the write lease then refused. Other draws on that round stayed pending until the fault ended, and the fault had counted no request.
- **Cause:** Here the round falls due before the admission, so the operators have to withhold it before the holder decides. Nothing undid that.
- **Fix:** That first selection is provisional, and has its own id. The gateway ends it after the decision, and an admitted draw makes an ordinary one. Ending the fault's whole selection would also release the round of another, admitted draw.
- **Cost:** One more request to each operator for such a draw. A `delay` now also counts from the admission.
- **Test:** `test_expired_draw_withholds_its_round_only_if_the_holder_admits_it`.
