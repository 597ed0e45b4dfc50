# A reinstallation of the binary broke `explore` and `bench`

Found by a model tester. `explore` skipped every later schedule and passed, and `bench` reported a violation.

**Cause.** The supervisor and the audit were started as `current_exe()`, which then ends with " (deleted)".

**Fix.** Both start as `/proc/self/exe`, as the nodes do.

**Cost.** `ps` shows the supervisor as `wildgate`, without its path.

**Test.** `test_search_continues_after_a_reinstallation`, `test_bench_audits_after_a_reinstallation`.
