# `explore` passed a hang that needs two short faults

Found by a model tester. All 12 random schedules timed out, and none was replayed.

**Cause.** Timeouts with several faults formed one group, which was discarded if its first run had any long delay.

**Fix.** Timeouts under short faults have their own group. The schedules of the other group are run again without their long
faults.

**Cost.** Up to one further run for each random schedule that timed out.

**Test.** `test_hang_of_two_short_faults_is_replayed_without_the_long_ones`.
