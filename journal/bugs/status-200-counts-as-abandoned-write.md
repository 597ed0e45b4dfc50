# A write with status 200 counts as abandoned

Found by a model tester. The app never read the truncated body. `explore` always applies this fault.

**Cause.** `End::is_outcome_unknown` ignores that the status was sent.

**Open.** No fix has been tried. The finding should be suspected.

**Test.** `test_writer_that_reads_only_the_status`, an expected failure.
