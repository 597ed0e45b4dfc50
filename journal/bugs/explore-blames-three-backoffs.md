# `explore` blamed a correct app for three backoffs of 1 s

Found by a model tester. A test with a deadline of 3 s was `reproduced` under `refuse_write` and a `lose_response` with `status`.

**Cause.** Two short faults are assumed to cost too little for a timeout, but this `lose_response` fails two attempts. The
[replays without long faults](explore-drops-two-fault-hang.md) made a default search reach such schedules.

**Fix.** That rule and the bound on a run's duration count the failed attempts. That alone passed a real hang of two faults, whose
schedule had a needless `status`, so shrinking now also tries the fault without it.

**Cost.** A hang that needs three failed attempts is `reproduced` only if the run exceeds that bound.

**Test.** `three_failed_attempts_are_not_mild`, `test_hang_of_two_short_faults_is_replayed_without_the_long_ones`.
