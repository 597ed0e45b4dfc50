# A figure breaks inside the word "unknown"

Found by a model tester. The window was 1280 px wide.

**Cause.** The panel is narrower than the word.

**Open.** No fix has been tried. It needs a wider minimum.

**Test.** "the value `unknown` fits on one line" in `tests/dashboard/known-issues.test.ts`, an expected failure.
