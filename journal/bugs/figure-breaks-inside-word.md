# A figure breaks inside the word "unknown"

Found by a model tester. The window was 1280 px wide.

**Cause.** The panel is narrower than the word.

**Fix.** A figure is 10 px wider, and does not break inside a word.

**Cost.** None.

**Test.** "the value `unknown` fits on one line" in `tests/dashboard/regressions.test.ts`.
