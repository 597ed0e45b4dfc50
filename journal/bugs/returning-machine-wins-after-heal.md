# A replaced machine took the writes back after any earlier `heal`

- **Found by:** the model tester `archives`.
- **How it showed:** A frozen machine was replaced, and then continued. In 5 of 14 runs its gateway superseded the replacement's, and each `heal` left 503.
- **Cause:** [A superseded process was restarted for any heal since its start](heal-misses-superseded-gateway.md), on both machines.
- **Fix:** Only a replacement does so. Another machine needs a heal after the report of the supersession. A bound on the heal's age was rejected: within it, both machines would still restart in turn.
- **What that left:** A replaced machine that was itself a replacement fenced back once for each heal, as the model tester `majorities` showed in 2 of 6 runs. So did any machine that
  learned of a heal during its absence only after the report, which a model found by reading.
- **Second fix:** A replacement sends its incarnation with the plan until it has reached a majority, which precedes its gateway's start. The others store each machine's replacements in order, and return
  the sender's. After a supersession, a heal restarts the process only once a majority has answered. If an answer names a later replacement, only heals after that exchange count.
  The latest incarnation alone was rejected: a machine that missed a replacement would name its predecessor.
- **Cost:** One exchange per supersession, and one write of `history.json` on each machine per replacement. A machine that stays in use after a fresh copy was started by mistake needs a heal after that exchange.
- **Limits:** A heal while both machines run still restarts the superseded process, since [the earlier directory may be the one to keep](replaced-machine-supersedes-replacement.md).
  Only the first fix applies if no machine that answers has recorded the replacements, as after those under an earlier release.
- **Tests:** `test_returning_machine_wins_after_heal` and `test_returning_machine_wins_after_missed_heal`. `test_heal_restarts_gateway_after_removed_replacement` and
  `machine_that_missed_a_replacement_proves_no_successor` show that other restarts remain.
