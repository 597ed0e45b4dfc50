# Previous jumps to position 0

Found by a model tester. The search had started beyond the end.

**Cause.** `showPreviousPage` takes an incomplete page for the first one.

**Open.** No fix has been tried. It should limit `from` to the end.

**Test.** "Previous shows the last page from beyond the end" in `tests/dashboard/known-issues.test.ts`, an expected failure.
