# Open: failed disks of two operators stop the beacon

- **Found by** reading.
- **Symptom.** No round is published, and all draws stay pending.
- **Cause.** An operator stores that it will sign a round before it signs, since [the `late` flag](../trust-in-signed-rounds.md) rests on that record. After the loss of its file, it answers for no draw until it has reached both others.
- **Attempts.** Two prototypes ran in the seeded model of `cutoff_invariant.rs`. Both sign due rounds and answer while their writes fail.

  | Variant | A draw on a known value is not late | Timely draws that are late under outages alone |
  |---|---|---|
  | Today | Never | 0 of 8,557 |
  | No further rule | In seeds 122 and 379 | 11 of 8,712 |
  | Each start also counts all due rounds as signed since the file's last line | In none of the 500 seeds | 363 of 8,620 |

- **Why no fix among the operators keeps the flag true.** An operator that cannot write cannot record that its file is incomplete either. After two such operators have signed and restarted, their files equal those of a run in which they signed nothing,
  and their two answers must suffice. Only the clock could cover those rounds, as in the last row, and a clock that steps back is the reason for the file. The beacon tolerates one failed operator of three, and this takes two.
- **What that leaves.** The chain is durable while those disks are not. A producer could commit a higher fencing token for such an operator before it signs, so that its old file counts no more after a restart.
  That needs a new notice in the headers, and makes the beacon wait for ordering. It was not built.
- **Test.** `test_failed_disks_of_two_operators_stop_the_beacon` is expected to fail.
