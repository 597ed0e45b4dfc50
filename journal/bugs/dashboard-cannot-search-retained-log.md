# The dashboard cannot search a log with removed records

Found by a model tester. It showed only "The log cannot be read".

**Cause.** `log-browser.js` starts at position 0.

**Fix.** A read that gets 410 continues at the problem's `first_position` or `first_height`. Unlike a position from the status, that holds while the floor moves.

**Cost.** One more request for each search.

**Test.** "a search finds a record after `retain` has removed others" in `tests/dashboard/regressions.test.ts`.
