# Non-blocking standard streams ended commands

**Found by:** the model tester `outside`.

**Symptom:** `up --exit-on-stdin-close` stopped with its input open, and `tail` printed 256 of 5,000 records.

**Cause:** `EAGAIN` was taken for the end of the input, or for an error.

**Fix:** The commands' reads and writes of standard streams wait with `poll`.

**Cost:** None.

**Tests:** `test_nonblocking_standard_streams_fail`, `commands_wait_for_nonblocking_streams`.
