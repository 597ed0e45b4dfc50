# A write with status 200 counts as abandoned

Found by a model tester. The app never read the truncated body. `explore` always applies this fault.

**Cause.** `End::is_outcome_unknown` ignores that the status was sent.

**Fix.** `End::may_be_confirmation` treats a truncated 200 as it does a receipt after a half-close: both findings are suspected.

**Cost.** An app that mishandles only a truncated receipt needs `Wildgate-Operation` for a proven duplicate. `lose_response` proves it as before.

**Test.** `test_writer_that_reads_only_the_status`.
