# The report counts a reset as a 504

Found by a model tester. "Attempts without a receipt" had no `disconnected`.

**Cause.** Not examined.

**Open.** No fix has been tried. The count should follow what the client got.

**Test.** "a reset counts as `disconnected`" in `tests/dashboard/known-issues.test.ts`, an expected failure.
