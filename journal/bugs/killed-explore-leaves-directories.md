# A killed `explore` left its temporary directories

- **Found by** a model tester.
- **Symptom.** Each run's `wildgate-explore-*` stays in `TMPDIR`, with its trace and reports.
- **Cause.** Only their `Drop` removes them, and later launches look only for `wildgate-ephemeral-*`.
- **Fix.** They are inside one locked `TemporaryDataDir` per search, which the next launch removes.
- **Cost.** None.
- **Test.** `test_next_launch_removes_the_directories_of_a_killed_explore`.
