# The dashboard cannot search a log with removed records

Found by a model tester. It showed only "The log cannot be read".

**Cause.** `log-browser.js` starts at position 0.

**Open.** No fix has been tried. It should start at `first_position`.

**Test.** "a search finds a record after `retain` has removed others" in `tests/dashboard/known-issues.test.ts`, an expected
failure.
