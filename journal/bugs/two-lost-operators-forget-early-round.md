# Open: a draw on a known value is not `late` beyond the guarantee's conditions

- **Found by:** a model tester.
- **How it showed:** Both signers of an early round lose their directories, their monotonic clocks stop, two operators leak in secret, or a hostile one gets a signature from a clock that is over 0.5 s ahead.
- **Cause:** No remaining node can tell such a run from one in which the round is secret.
- **Fix:** [None exists](../trust-in-signed-rounds.md#what-no-design-removes). The loss of only `signed-rounds.jsonl` on two operators is now covered by the files of early rounds.
- **Cost:** None.
- **Test:** `test_early_round_outlasts_the_directories_of_its_signers[2]`, `an_early_round_stays_known_although_the_monotonic_clocks_of_its_signers_stop` and `a_round_that_a_hostile_operator_gets_from_a_clock_beyond_the_margin_is_late` are expected to fail.
