# The dialog of an unpublished round is blank

Found by a model tester. That lasted 3 s.

**Cause.** `showDetails` has no text for a read in progress.

**Fix.** The dialog says that it waits.

**Cost.** None.

**Test.** "a dialog has a text while it waits" in `tests/dashboard/regressions.test.ts`.
