# After a brief clock jump, draws waited for the size of the jump

**Found by:** the model tester `stalls`.

**Symptom:** All clocks were an hour ahead for 8 s. Afterwards `next_draw_round` was an hour away.

**Cause:** The operators published the future round at once, and would sign any round below it. A fair draw must name a later one.

**Fix:** An operator follows a step forward of more than 15 s only once it has lasted for 60 s. A writer follows it at once, and
if the clock returns within that time, it reopens the rounds
[once two operators report them unpublished](reopened-round-clears-late-flag.md). A [longer
error](draws-wait-after-long-clock-jump.md) still causes the wait.

**Failed attempt:** The first fix delayed the step in every process, and [cleared a late flag](step-filter-clears-late-flag.md).

**Cost:** After a true correction forward, the operators lag for 60 s: heights show `missing`, and draws wait for up to that time.
A draw that is saved during a brief jump still waits for its round.

**Tests:** `test_draws_wait_after_clock_jump`, `test_rounds_published_in_a_brief_clock_jump_stay_closed` and the tests in
`wall_clock.rs`.
