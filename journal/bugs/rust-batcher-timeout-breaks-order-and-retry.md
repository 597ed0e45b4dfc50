# Rust's `Batcher` reordered records after a timeout

- **Found by:** the model tester `clients`.
- **Symptom:** Records 0, 1, 2 were saved as 2, 0, 1, and a repeat with the error's key got 422.
- **Cause:** The batcher went on after an unresolved request, and gave each record the key of the whole request.
- **Fix:** It resends that request while the gateway accepts connections. Otherwise it stops, and its error has all records of the request.
- **Cost:** `wait_until_saved` can exceed the retry timeout, and a stopped batcher must be replaced.
- **Tests:** `rust_batcher_timeout_breaks_order_and_retry`, `a_batcher_stops_at_an_unresolved_request_and_returns_all_its_records`.

Without a quorum, that resending had no bound: with a timeout of 2 s, a model tester got no result in 45 s. The batcher now stops at the client's timeout,
with the same error, which keeps the order. The first test had required a receipt beyond the timeout. It now requires the stop, no overtaking, and one copy after the resend.
