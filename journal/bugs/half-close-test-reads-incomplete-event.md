# A test of half-closed streams failed for 1 seed in 140

- **Found by:** a CI run.
- **How it showed:** `test_app_that_half_closes_with_its_stream_request_passes` had one unchecked request under `split_event`.
- **Cause:** In 5 of 700 runs, the fault split the event between its two final line ends. The test's client closed after the `data` line, before the event was complete, so the verdict was right. The first guess, a FIN within the event, was wrong: the FIN is in the request's segment.
- **Fix:** The client also reads the empty line that ends the event.
- **Cost:** None.
- **Test:** That test. With the seed 2948722141209891 it failed every time.
