# Six network tests timed out together in CI

- **Found by:** CI, in a run that took 2.2 times as long as usual.
- **Symptom:** Six tests of `crates/cli/tests/network` that run at about the same time failed. The two messages that remain show a 504: a write was not committed within 30 s.
- **Cause:** Either of two conditions reproduces the 504, and the CI output does not show which one occurred. `scripts/test` ran networks beside builds, which leave gigabytes of dirty pages, and no write commits without an fsync. Validators also run at nice 14, so busy neighbors slow them far more than stolen CPU time does. A 504 is the documented answer in both cases, so the product is unchanged.
- **Fix:** `scripts/test` finishes all builds and static checks, syncs the file system, and runs the Rust tests alone, with their data on tmpfs. The tests with 20 networks and with 60 gateways each counted as one small network, and now take every permit. No test's timeout, workload or assertion changed.
- **Cost:** Builds, the Rust tests and the other suites no longer overlap. The Rust tests see a disk's fsync latency only if `TMPDIR` is set; the history check and the regressions still do.
- **Tests:** The six below, whose outcomes under each condition were measured before the change.

They are `status_waits_until_a_healed_validator_has_every_confirmed_record`, `bench_audit_and_export_work_from_the_init_directory`,
`a_timely_draw_is_not_late_although_its_covering_header_is_lost_in_a_crash_or_a_wipe`, `twenty_networks_start_at_once_while_ports_churn`,
`sixty_gateways_save_writes_and_submit_an_omitted_round_about_once` and `consumers_the_dashboard_and_other_reads_hide_no_finding`.
One run each, on 8 cores of a loaded machine. The second and third ran at the same time, on the same cores.

| Tests | Condition | Result |
|---|---|---|
| The six at once | 70% of the CPU time stolen | All pass in 6 to 37 s |
| The six at once | 55% stolen, and 24 busy loops | One fails with a 504; the others take 35 to 97 s |
| The six at once | The same, and every fsync blocks during one period of 40 s | Five fail with a 504, including both messages of CI |
| All 268, at three times the usual concurrency | 50% stolen, data on tmpfs | All pass |
