# Faults selected the reads of `bench`

Found by the model tester `verdicts`. A `refuse_read` with `count = 1` was used up beside an app that read nothing.

**Cause.** Three of the five uses of the client did not mark their reads as internal.

**Fix.** All use `create_internal_client`.

**Cost.** None.

**Tests.** `test_bench_reads_use_up_faults`.
