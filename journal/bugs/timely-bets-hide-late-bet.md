# 100 timely bets hid a late one

- **Found by:** the model tester `casinos`.
- **Symptom:** 120 timely bets waited on a paused gateway while another saved their draw. Seven of eight late bets that followed passed, with nothing unchecked.
- **Cause:** The inspector kept the first 100 suspected bets of a draw and silently dropped the rest, although the probes then acquitted those 100.
- **Fix:** The limit of 100 applies once all gateways have answered. Until then, all draws share space for 65,536 further bets. A bet beyond that counts as unchecked, unless its draw already has a finding.
- **Cost:** Up to 65,536 more bets in memory and in an inquiry.
- **Tests:** `test_timely_bets_hide_late_bet` in `tests/regressions`.
