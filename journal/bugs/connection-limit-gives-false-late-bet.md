# A refusal at the connection limit proves a timely bet late

Found by a model tester. The draw was saved between the bet's refusal and its retry.

**Cause.** `check_access` answers before the write route, so the attempt is neither in the trace nor a gap.

**Fix.** The refusal of a `POST` records a gap from its arrival. Its body is not read, since the limit exists to bound the work.

**Cost.** A late bet within 30 s of such a refusal is only suspected.

**Test.** `test_bet_that_is_refused_at_the_connection_limit`.
