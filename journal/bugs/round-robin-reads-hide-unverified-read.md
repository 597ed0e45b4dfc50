# Reading from each validator in turn hid `unverified_read`

Found by a model tester. The answers differed in length and were 1.5 s apart.

**Cause.** Any `f + 1` answers to one URL within 60 s counted as a comparison.

**Fix.** They count only with equal positions, or within 1.2 s. Otherwise the finding is suspected.

**Cost.** A slow comparison on a growing log is suspected.

**Test.** `test_reads_from_each_validator_in_turn`.
