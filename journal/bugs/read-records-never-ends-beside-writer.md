# `read_records` never ended beside a faster writer

- **Found by:** the model tester `clients`.
- **Symptom:** A read of the last 100 records had yielded 965 after 20 s.
- **Cause:** It read until a page was empty.
- **Fix:** After the first page, Python and TypeScript read the status, and stop at its end of the log. Draws and heights do the same.
- **Cost:** A status read, which usually replaces the last, empty page.
- **Tests:** `test_read_records_never_ends_beside_writer`, `test_read_stops_at_the_end_that_the_log_had_at_its_start`.
