# A timely bet that failed over from a crashed gateway got `bet_after_draw`

- **Found by:** the model tester `requests`.
- **Symptom:** The first attempt found gateway 0 down, the draw was saved, and the retry through gateway 1 was reported.
- **Cause:** A gateway applied its outage only to its own bets, and dated an attempt that the crash had interrupted at the restart.
- **Fix:** It applies the outage to other gateways' bets too, and so does the supervisor that answers for it while it is down. An interrupted attempt keeps its time, and explains its retry.
- **Cost:** A bet whose first attempt reached no gateway counts as unchecked, as it does on the restarted gateway: nothing shows whether there was such an attempt.
- **Tests:** `test_bet_after_failover_from_crashed_gateway` in `tests/regressions`; `bet_that_fails_over_is_late_only_if_the_draw_preceded_the_crash`.
