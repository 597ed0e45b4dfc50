# Open: in three windows, the flag is decided after the value is public

**Found by:** the analysis in [the late flag](../late-flag.md#what-no-design-removes).

**Symptom:** A draw that was saved in time is `late` or not, at the choice of one node that knows its outcome. That is an operator
which alone has a lost gateway's reading, or a leader that holds the headers of a takeover and of the returning gateway. While one operator is unreachable,
another can also [claim that a due round was early](absent-operator-leaves-known-draw-timely.md).

**Cause:** The reading is on its way to the operators when the gateway is lost or cut off.

**Why it is open:** That analysis proves that every design has such a run, if a draw must resolve without its gateway and one further
node. A refusal cannot help, since the draw is saved before a window opens. None lets a draw on a known value pass as timely.

**Tests:** `the_only_operator_with_a_lost_writers_reading_cannot_change_the_flag`, `an_operator_cannot_flag_a_due_round_while_another_is_unreachable` and
`a_writer_that_returns_during_a_takeover_states_the_same_cutoff`, which are expected to fail.

**Since then:** [Cutoffs from operators](../cutoffs-from-operators.md) replaced the readings and those three tests. One operator's `beacon_drift` beside an unreachable one, and a drift that has just ended,
[no longer flag a draw](../trust-in-signed-rounds.md#a-lone-drift-signs-nothing). An attempt to let leaders report commits to the operators [failed](../trust-in-signed-rounds.md#a-timely-draw-whose-time-no-node-has-kept).
`test_timely_draw_outlasts_every_record_of_its_time` is expected to fail, and `one_operator_whose_wall_clock_is_ahead_flags_a_draw_only_if_another_is_unreachable_for_the_timeout` shows another window.
