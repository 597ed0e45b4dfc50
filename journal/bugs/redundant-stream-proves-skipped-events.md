# A redundant stream proves skipped events

Found by a model tester. The other stream had delivered the records.

**Cause.** `StreamTable::add_read` lets only pages advance a broken stream.

**Fix.** The positions that any stream of an operation has sent count as received, before or after the break.

**Cost.** Two consumers with one operation can hide each other's skip.

**Test.** `test_consumer_with_two_streams`; `events_on_another_stream_of_its_consumer_are_not_skipped`.
