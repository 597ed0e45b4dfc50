# Partly open: an upgrade from 0.2.0 or 0.3.0 forgot a leaked round

- **Found by:** a model tester.
- **How it showed:** After the upgrade, a draw on a round that `leak_round` had published was not `late`.
- **Cause:** Those releases stored no leaked round.
- **Fix:** A saved draw names each one. So the upgrade reads the gateways' logs, and counts every future round that a draw names as signed.
- **Cost:** One pass over those logs. A new draw on a round that a draw from before the upgrade names is `late`, also without a leak.
- **Copies:** A second tester got the same wrong flag after `--from` on a directory of 0.3.0, or on its snapshot. A copy has a new `history.json`, whose version was the only sign of the upgrade.
  So the first launch of a copy on one machine also makes that pass if no operator has a file of rounds.
- **Open:** On several machines, the pass needs an operator on a gateway's machine, and `init --from` makes none. The supervisor has no way to send the rounds to another machine's operator before that one answers.
  This follows from the code. No fix was tried, and it has no test.
- **Tests:** `test_upgrade_keeps_a_round_that_an_earlier_release_has_leaked` and `test_copy_keeps_a_round_that_an_earlier_release_has_leaked`.
