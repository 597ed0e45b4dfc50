# Two client tests assumed fast commits

- **Found by:** a run of the suites on starved cores, while the disk was saturated.
- **How it showed:** `test_failed_test_shows_only_its_own_requests` got a `ReadTimeoutError`, and the dashboard's test "a forced draw is marked"
  waited 90 s for its row.
- **Cause:** `urllib3.request` has a default timeout of 3 s. The dashboard's test did not accept the status of a draw that a slow commit made
  `late`; that cause is inferred from the code, since the page was not saved.
- **Fix:** The request has no timeout of its own, and the expected status follows the draw's `late` flag. The product is unchanged.
- **Cost:** None.
- **Test:** The two tests.
