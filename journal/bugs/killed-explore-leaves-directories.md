# Open: a killed `explore` leaves its temporary directories

- **Found by** a model tester.
- **Symptom.** Each run's `wildgate-explore-*` stays in `TMPDIR`, with its trace and reports.
- **Cause.** Only their `Drop` removes them, and later launches look only for `wildgate-ephemeral-*`.
- **Direction.** Put them into one locked `TemporaryDataDir` per search. No fix has been attempted.
- **Test.** `test_killed_explore_leaves_directories` is expected to fail.
