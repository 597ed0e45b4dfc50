# A draw on a round of an ended drift was not late

**Found by:** the analysis in [the late flag](../late-flag.md). The test showed it on real processes.

**Symptom:** Two operators drifted ahead and published a round. After the drift had ended, a draw on that round was not `late`.

**Cause:** An operator proved an early round to a writer only while it drifted.

**Wrong guess:** That flags for single rounds need a new chain format. A cutoff does flag every round up to its own, and proving the
highest round for good made all draws late for the size of the offset. But a header may have a cutoff for each block.

**Fix:** An operator keeps the rounds that it has computed early, also in `early-rounds.json`, and lists them in its replies. Both
signers compute such a round, so any two replies include it. A writer knows which rounds its batches name, and raises only the
cutoffs of those that name a listed one. A signature proves a round early only until it is due. From then on two operators must list
it, or one could flag a draw whose outcome it dislikes.

**Cost:** Wire version 5. The chain's format and rules are unchanged. Two kinds of timely draws are flagged too:

- those of the same writer and block on a lower round;
- those between two early rounds that an operator has [merged](merged-leaks-flag-unleaked-rounds.md). At first it evicted the lowest and flagged
  all below it, so a long drift of a year would have made every draw late for that year.

**Tests:** `test_round_of_ended_drift_is_not_late`, `all_operators_report_an_early_round_after_the_drift` and
`a_successor_needs_a_signature_before_an_early_round_is_due_and_two_reports_afterwards`.
