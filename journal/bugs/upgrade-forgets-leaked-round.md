# An upgrade from 0.2.0 or 0.3.0 forgot a leaked round

- **Found by:** a model tester.
- **How it showed:** After the upgrade, a draw on a round that `leak_round` had published was not `late`.
- **Cause:** Those releases stored no leaked round.
- **Fix:** A saved draw names each one. So the upgrade reads the gateways' logs, and counts every future round that a draw names as signed.
- **Cost:** One pass over those logs. A new draw on a round that a draw from before the upgrade names is `late`, also without a leak. The fix needs an operator on a gateway's machine, and does not cover `--from` on such a directory.
- **Test:** `test_upgrade_keeps_a_round_that_an_earlier_release_has_leaked`.
