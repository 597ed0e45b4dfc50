# The trace of a test omits reads with `key_prefix`

Found by a model tester. A broken stream and its fault were missing.

**Cause.** `RequestLog::is_selected` reads only the parameter `key`.

**Fix.** A read's `key_prefix` counts as its key. `--key` also lists a read whose prefix covers that key.

**Cost.** None.

**Test.** `test_trace_of_a_test_has_its_reads_by_key_prefix`.
