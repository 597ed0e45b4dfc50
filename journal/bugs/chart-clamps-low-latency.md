# The chart draws 6 ms on the line of 10 ms

Found by a model tester. The run also had a stall, so the axis was logarithmic.

**Cause.** That axis starts at 10.

**Open.** No fix has been tried. It should start below the lowest value.

**Test.** `logarithmic_axis_separates_values_below_ten`, an expected failure.
