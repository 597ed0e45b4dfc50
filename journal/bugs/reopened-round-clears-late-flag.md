# After a brief clock jump, a draw on a known value was admitted and was not late

**Found by:** the model tester `clocks`. No release had it.

**Symptom:** The clock was 30 s ahead for 10 s. Two operators restarted and published a round while the validators were down, and
then stopped. After the clock's return, a draw on that round was admitted, had the predicted outcome, and was not `late`.

**Cause:** The fix of [a brief clock jump](draws-wait-after-clock-jump.md) reopened every round that the chain did not show to be
public. A restarted operator follows the step at once, and its rounds need not reach the chain.

**Fix:** A writer reopens the rounds only when two operators report, after the return, that their highest published round is not
ahead. Both must have stayed connected since before the step, because a restarted operator may have lost its last published round.

A report repeats the id of its request, which shows that it follows the return. At first a newly published round had to show that,
which kept the rounds closed for up to a period, and throughout a beacon outage.

**Cost:** The rounds reopen about 0.1 s after the return. If two operators reconnect before that, draws wait for the size of the jump,
as in 0.3.0.

**Tests:** `test_reopened_round_clears_late_flag`, `test_rounds_reopen_before_next_round_after_clock_jump` and
`crates/beacon/tests/rules/clock_return.rs`.
