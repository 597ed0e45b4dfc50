# The checker keeps every retry of an outage

- **Found by** a model tester.
- **Symptom.** Without a quorum, 100 clients that retried 1,000 records each second grew the supervisor by 10 MiB/s.
- **Cause.** `AttemptTable::end_attempt` keeps the record summaries of each attempt with an unknown outcome until its write is saved.
- **Fix.** A retry with equal records refers to those of the write's first attempt, and gets them back if it is the one that is saved. The further attempts that a finding lists keep only the 10 records that it shows.
- **Cost.** None. Each retry still keeps its own request and response, of a fixed size, until its write is saved.
- **Test.** `test_supervisor_keeps_every_retry_of_outage`; `retry_that_shares_the_records_of_its_write_is_saved_with_its_own_time`.
