# `explore` blamed a correct app for load that began after the first run

Found by a model fixer, in [a sweep over new seeds](../verdicts-over-seeds.md). The correct roulette took 4.6 s without faults. Compilers then loaded its cores, and a run that timed out under a delay of 4 s took 22 s.
That search reached its time limit, and was `undecided`. A script that slows all later runs then gave `reproduced`.

**Cause.** The bound on a correct app's duration came from the first run alone. The later run without faults only had to pass, however slowly.

**Fix.** A timeout counts as a hang only if its run also exceeds the bound that follows from that later run.

**Cost.** A hang that adds less than half of the loaded duration passes as `timeout`, as it does if the load precedes the first run.

**Test.** `test_load_that_starts_after_the_first_run_makes_no_timeout_a_hang`.
