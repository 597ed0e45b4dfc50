# On several machines, a timely bet that failed over got `bet_after_draw`

- **Found by:** the model tester `clocks`.
- **Symptom:** A bet found the gateway of another machine down, and its retry followed the draw. The finding stayed until that gateway restarted.
- **Cause:** The coordinator answers only for the stopped gateways of its own machine, and the inspector reported a late bet without the answers of all gateways.
- **Fix:** A late bet counts as unchecked until every gateway has answered its probe. This also covers a lost machine and a gateway that hangs.
- **Cost:** A bet that really is late is also unchecked during such an outage, and a final list then takes 2.5 s.
- **Tests:** `test_bet_after_failover_from_other_machine`.
