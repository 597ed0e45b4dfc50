# Long read filters filled the gateway and the supervisor

**Found by** the model tester `access`.

**Symptom.** Under a read fault, 24,000 reads with keys of 30 kB took 1.1 GB.

**Cause.** The report of each selected request had a copy of its filter, and reports were limited only by count.

**Fix.** Request faults see a filter only up to the first character beyond the longest legal label.

**Cost.** Filters that differ only beyond that length, and so match no record, share a `per_key` counter.

**Tests.** `test_long_read_filters_fill_memory` in `tests/regressions`;
`filter_is_truncated_after_the_first_character_beyond_the_limit`.
