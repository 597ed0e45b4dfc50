# The chart draws 6 ms on the line of 10 ms

Found by a model tester. The run also had a stall, so the axis was logarithmic.

**Cause.** That axis starts at 10.

**Fix.** It starts at 1.

**Cost.** One more decade on that axis.

**Test.** `logarithmic_axis_separates_values_below_ten`.
