# An upgrade from 0.2.0 or 0.3.0 forgot a leaked round

- **Found by:** a model tester.
- **How it showed:** After the upgrade, a draw on a round that `leak_round` had published was not `late`.
- **Cause:** Those releases stored no leaked round.
- **Fix:** A saved draw names each one. So the upgrade reads the gateways' logs, and counts every future round that a draw names as signed.
- **Cost:** One pass over those logs. A new draw on a round that a draw from before the upgrade names is `late`, also without a leak.
- **Copies:** A second tester got the same wrong flag after `--from` on a directory of 0.3.0, or on its snapshot. A copy has a new `history.json`, whose version was the only sign of the upgrade.
  So the first launch of a copy on one machine also makes that pass if no operator has a file of rounds.
- **Several machines:** The pass needed an operator on a gateway's machine, so four machines gave the wrong flag, and so did `init --from`. A restore for several machines now makes the pass for all operators.
  At an upgrade, a gateway's machine without an operator keeps the rounds in `history.json`, and operator 0 starts only once its machine has fetched them. The two others answer only after they have copied its rounds.
  Holding the gateway instead would make ordering wait for the beacon, and a refusal would block each upgrade with a pending draw.
  The cost is that operator 0, and with it the draws, wait for a gateway's machine once. A replacement of that machine or an adopter of its gateway has no rounds, and ends the wait.
- **Tests:** `test_upgrade_keeps_a_round_that_an_earlier_release_has_leaked`, `test_copy_keeps_a_round_that_an_earlier_release_has_leaked`,
  `test_machines_keep_a_round_that_the_snapshots_release_has_leaked` and `test_upgrade_of_machines_keeps_a_round_that_an_earlier_release_has_leaked`.
