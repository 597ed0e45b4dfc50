# A refusal at the connection limit proves a timely bet late

Found by a model tester. The draw was saved between the bet's refusal and its retry.

**Cause.** `check_access` answers before the write route, so the attempt is neither in the trace nor a gap.

**Open.** No fix has been tried. The refusal should record a gap.

**Test.** `test_bet_that_is_refused_at_the_connection_limit`, an expected failure.
