# A refusal or a hold hid a late bet on another gateway

- **Found by:** the model tester `arcades`.
- **Symptom:** A bet was first sent after its draw's receipt, to another gateway, where `hold_write` or `refuse_write` selected it. The run passed with nothing unchecked, also under `app-suite`.
- **Cause:** A deferred attempt counted as timely if it preceded the time at which the bet's gateway read the draw's batch. That follows the first commit by milliseconds, or by a whole pause.
- **Fix:** A gateway answers a probe with the times of its commit and of the attempt, and the inspector applies one rule: a bet is timely if one of its attempts precedes every gateway's commit.
  Retries are probed too. Every deferral has the attempt's earliest arrival, also after a refusal that no fault caused and after a crash, since a later time would now give a false finding.
  A bet that has ended a deferral, or may be timely, claims no deferral of an equal bet.
- **Failed attempt:** That alone still missed half of the bets under `app-suite`. A draw on demand counted as scheduled, and as due only when the gateway read it. It now closes the bets at its commit.
- **Cost:** With several gateways, one stored event per retried bet, and one probe if it follows a draw.
- **Tests:** `test_refusal_hides_late_bet_on_other_gateway`, `draw_on_demand_closes_bets_before_another_gateway_reads_it`.
