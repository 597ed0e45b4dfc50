# Open: the checker keeps every retry of an outage

- **Found by** a model tester.
- **Symptom.** Without a quorum, 100 clients that retried 1,000 records each second grew the supervisor by 10 MiB/s.
- **Cause.** `AttemptTable::end_attempt` keeps the record summaries of each attempt with an unknown outcome until its write is saved.
- **Direction.** Keep the records once per write, and only the ids of its further attempts. No fix has been attempted.
- **Test.** `test_supervisor_keeps_every_retry_of_outage` is expected to fail.
