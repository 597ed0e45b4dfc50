# The trace of a test omits reads with `key_prefix`

Found by a model tester. A broken stream and its fault were missing.

**Cause.** `RequestLog::is_selected` reads only the parameter `key`.

**Open.** No fix has been tried. It should use `Target::get_key`.

**Test.** `test_trace_of_a_test_has_its_reads_by_key_prefix`, an expected failure.
