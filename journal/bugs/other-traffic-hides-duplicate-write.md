# Other players' writes hid `duplicate_write`

- **Found by:** the model tester `verdicts`.
- **Symptom:** A payout was saved twice beside a spectator and other bettors, and the run passed.
- **Cause:** Every poll with a new entry was taken for the read of an app that reads before each write.
- **Fix:** A finding is not possible. The sequence read, bet, read, payout (504), read, equal payout comes both from a spectator beside a writer that reads nothing, and from one correct writer that sees its payout and owes a second. That sequence passes. If the writes outnumber the last six or more polls by over a quarter, and none had the lost write's kind, the reader is not reading before its writes, and the equal records count as unchecked.
- **Cost:** A correct writer that polls in this way, and repeats a lost record on purpose, is inconclusive. A spectator who polls about as often as others write still hides a duplicate.
- **Tests:** `test_other_traffic_hides_duplicate_write` in `tests/regressions`; `polls_beside_other_writers_are_no_certain_lookup_unlike_reads_before_each_write`.

**Closed** by [the trace's checker](../trace-checker.md). Suspected, and proven with an operation or `save_late`. Tests: `page_in_between_leaves_a_duplicate_suspected_unlike_a_stream`, `operation_decides_a_duplicate_beside_a_spectator`, `duplicate_can_overtake_its_original_beside_a_spectator`.
