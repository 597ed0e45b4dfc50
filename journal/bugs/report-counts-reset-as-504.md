# The report counts a reset as a 504

Found by a model tester. "Attempts without a receipt" had no `disconnected`.

**Cause.** The gateway counted the status of the placeholder response that the HTTP server replaces with a reset.

**Fix.** A response that stands for a reset counts as `disconnected`.

**Cost.** None.

**Test.** "a reset counts as `disconnected`" in `tests/dashboard/regressions.test.ts`.
