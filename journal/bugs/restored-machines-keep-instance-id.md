# A stream skipped records after a restore of all machines

- **Found by:** the model tester `tclients`.
- **Symptom:** All machines were stopped, copied, resumed, stopped and restored. An open `follow_records` kept the undone records and skipped the new ones at their positions, without an error. A client that had read before got timeouts until the old height.
- **Cause:** The SDKs detect a restore by the response's instance id, and only a single machine chose a new one.
- **Rejected:** A new `instance_id`. The machines need it to reach each other before they can know that all are copies, and the clients' directory from `init` would get 421 for good, also after a harmless move.
- **Fix:** Each resume on several machines is stored in the replicated state, and gateways and validators append its name to the id in their responses. They accept the plain id, and the names of the last 32 resumes.
  A backup lacks the launches after it, so their clients get 421, without any detection of a copy. If one machine is restored, the others still have those names.
  The C# SDK, and the pages of the Rust SDK, sent the id of `network.json` instead of the response's, and now prefer the latter as the others do.
  The first version still failed after `rsync`, which skipped the stored plan: both launches had written it within one second. A stop now [advances its time](second-rsync-skips-validator-logs.md) too.
- **A machine that outlasts its launch:** A model tester paused one machine while the others restarted. Its nodes kept the former name, so a stream that failed over to them got 421, and the SDKs did not compare their heights with the others'.
  A gateway or a validator is now restarted when the name changes (`test_machine_that_outlasts_its_launch_names_the_next_one`).
- **Cost:** After a resume on several machines, the header is longer than `instance_id`. An iterator that has had no response for 32 launches gets 421.
- **Limits:** A request with only the id of `network.json` still reaches the restored network. Backups that were taken while the other machines continued the launch know that launch, so its later records are undone without a 421.
  `test_iterator_gets_421_after_a_restore_of_backups_from_its_own_launch` is expected to fail.
- **Tests:** `test_iterator_gets_421_only_if_a_restore_has_undone_its_launch`, `test_each_stop_gives_the_stored_plan_a_later_second` and `resumes_are_bounded_and_a_restored_state_lacks_the_later_ones`.
