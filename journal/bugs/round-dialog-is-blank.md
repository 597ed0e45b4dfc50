# The dialog of an unpublished round is blank

Found by a model tester. That lasted 3 s.

**Cause.** `showDetails` has no text for a read in progress.

**Open.** No fix has been tried. It should have one.

**Test.** "a dialog has a text while it waits" in `tests/dashboard/known-issues.test.ts`, an expected failure.
