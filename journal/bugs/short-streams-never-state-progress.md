# Short filtered streams never stated their progress

- **Found by:** a model tester.
- **Symptom:** Behind a proxy that limited each connection to less than an eighth of the retry window, a follower that had missed nothing got 410.
- **Cause:** A stream first [stated its position](filtered-stream-cannot-resume-under-retain.md) after a whole interval, so each one resumed at the old position.
- **Fix:** The interval is the stream's age, from 50 ms up to an eighth of the window. A single statement at the start was rejected: the scan may not have reached the end of the log by then.
- **Cost:** With `retain`, one more timer and block per doubling: 10 for a window of 5 minutes.
- **Tests:** `test_new_filtered_stream_states_its_position_long_before_an_eighth_of_the_window`.
