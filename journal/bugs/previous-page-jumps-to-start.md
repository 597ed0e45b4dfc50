# Previous jumps to position 0

Found by a model tester. The search had started beyond the end.

**Cause.** `showPreviousPage` takes an incomplete page for the first one.

**Fix.** It limits `from` to the end of the log.

**Cost.** One more request.

**Test.** "Previous shows the last page from beyond the end" in `tests/dashboard/regressions.test.ts`.
