# `bench --retain` printed "log read at 0 records/s"

- **Found by** a tester, after a run that passed.
- **Cause.** With `retain`, `bench` reads the log during the load. The rate counted only the last read, which found no further record.
- **Fix.** The rate is over all reads that have found records. With `retain` those are short, so it is lower than that of one read of the whole log.
- **Test.** `run_and_bench_cover_the_records_that_were_removed`.
