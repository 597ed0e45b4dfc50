# All open windows of request faults ended at once

- **Found by:** a review of the code.
- **Symptom:** Once about 50,000 writes had an open `retry_window` or hold, their retries escaped the fault, and nothing reported it. That is 2.5 s of 20,000 writes/s.
- **Cause:** Three maps of windows had three rules. The holder's map and that of `refuse_write` were cleared at their limit, and that of `lose_response` had no limit.
- **Fix:** `WindowMap` serves all three. It removes expired windows whenever it has doubled. At 400,000 open ones it ends the eighth with the least remaining time, and logs their count.
- **Rejected:** Without a limit, the memory grows with the rate times `retry_window`. Selecting no further write at the limit keeps every window, but the holder learns of another gateway's selection only after it is made.
- **Cost:** By their sizes, the full maps take about 35 MB each. `lose_response` now has a limit.
- **Tests:** `open_window_outlasts_those_of_many_later_writes`, `only_the_windows_that_expire_first_end_at_the_limit`.
