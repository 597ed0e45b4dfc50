# A redundant stream proves skipped events

Found by a model tester. The other stream had delivered the records.

**Cause.** `StreamTable::add_read` lets only pages advance a broken stream.

**Open.** No fix has been tried. Events with the same filter and operation should count too.

**Test.** `test_consumer_with_two_streams`, an expected failure.
