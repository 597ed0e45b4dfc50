# A review of the tests that became easier

## Problem

Between releases 0.4.0 and 0.5.0, fault tests that had failed got an easier workload, a retry, a sleep or a weaker assertion. Expected failures were removed without a fix, and some checks never ran.
Each could hide a bug. A model reviewer that had made none of these changes judged them: either the old test was wrong and the new one is as strict, or the old form returns.

## Method

The reviewer read each commit, and ran the old form on the binary of 5bd71953, on 3 cores at a load average of 75 to 230. The tests of 0.4.0 ran with their own harness.
A result without a count is from one run. **Two changes had hidden a defect:** the old burst, and the bursts behind two probes. Both are still open.

## Findings

A finding is [proven only if no correct app sends the same requests](trace-checker.md). So a test may accept "suspected" only if such an app exists.

| Test | The old form today | Verdict |
|---|---|---|
| `test_old_burst_hides_late_bet` | Suspected. 0.4.0 proved it. | **A regression.** The gateway had read the whole burst, so no attempt is missing. The old assertion returns as an [expected failure](bugs/old-burst-hides-late-bet.md), which failed in 10 of 10 runs. |
| `test_pause_hides_late_bet` | Proven on a new connection, and suspected on an old one | Stricter. The second case was an expected failure, and its socket has no time that separates it from a timely bet. |
| `test_gateway_machine_restart_hides_redraw` | Proven after an adoption, but not after a restart | The old test was wrong. The machine may lose requests that wait for the first draw. The new one also requires that the run is unchecked. |
| A large bet 0.1 s after its draw, in `test_pipelined_request_hides_bet_behind_chunked_write` | Not run | The old test assumed that the gateway never waits for a core. A second test requires the proof after 1 s. |
| `test_outage_hides_abandoned_write` | Suspected 20 s after the outage | The old one was an expected failure, and wrong: a backoff may last that long. But no process test required the later proof. **The outage of 30 s returns,** and the test waits for the proof. |
| `tight_loop_is_a_retry_storm_and_equal_requests_of_many_clients_are_not` | Suspected at 60 writes and 200 reads | As many waiting tasks send the same requests. **The old counts return,** and must be suspected. The sleep lets a period of the rule pass, and orders no race. |
| The weight of the tests of arrival times | | Not easier. They state what a gateway proves if it gets a core within 20 ms. |

## The late flag

| Test | Evidence | Verdict |
|---|---|---|
| `an_operator_cannot_flag_a_due_round_while_another_is_unreachable` | It was an expected failure. The two answers equal those of a run in which the reporting and the absent operator have signed early. | It demanded the impossible, unless a draw waits for every operator. The [guarantees](../docs/guarantees.md#the-late-flag) name the case, and `one_operator_whose_wall_clock_is_ahead_flags_a_draw_only_if_another_is_unreachable_for_the_timeout` has its boundary. |
| The two expected failures on a lost writer's readings | Readings no longer exist. | Replaced by `a_successor_states_the_cutoff_of_a_header_that_the_leader_holds`, and by the expected failure `test_timely_draw_outlasts_every_record_of_its_time`. |
| `test_restored_backup_ignores_stored_leak_height` | The old form passes. | The product has been fixed since. **The whole backup returns,** beside the one without `operators/`. |
| `test_format_1_delayed_draw_is_not_late` | It requires `late` again. | Fixed, and stricter than in 0.4.0, where it was an expected failure. |

## The simulator

| Test | Seeds that fail today | Verdict |
|---|---|---|
| `bursts_behind_two_probes_keep_the_bounds_for_every_seed` | 2 of 100: 70 and 71, with a p99 of 1.003 and 1.33 s against 1 s | **The defect is still there.** The 24 seeds before its removal were too few. It returns in the stage `intermittent`, and allows at most 10 such seeds and no other failure. |
| `the_end_of_a_short_outage_keeps_the_p99_ratio_for_the_worst_seed` | 0 of 100, which is its whole search | The removal was right, although it had no evidence then. The case of a busy neighbor is an expected failure again. |
| `five_producers_keep_the_p99_bound_against_raise_deadlines` | 1 of 30: 22, with 1.08 s | Its 4 seeds do not show that the bound always holds. The README has it as a known issue. |
| The five tests that passed after [the second calibration](simulator-cpu-model.md#the-second-calibration) | Not run with the old costs | The old model was wrong by measurement. The commit changes no test, and raises the cost of a vote's pairing. Its split between wakeup, fsync and signature is a guess, so these tests bound the model only. |
| The signature monitor's rule for learners | | The old rule refused a second vote on a child of the learned block. A unit test shows that a vote on another branch still fails, and `durable` requires the parent's shards. |

An expected failure with the fixed seed 71 was rejected: any change of a timer selects other seeds, and would fail the test without a fix. No fix was tried. [The earlier prototypes](pacemaker-attack.md) failed once the coalition adapted.

## Overload, links and streams

| Test | Evidence | Verdict |
|---|---|---|
| `test_backlog_is_limited_by_the_commit_rate` | Since a3c1441d it has its first workload and no mark. | The product was fixed. |
| `test_backlog_never_drains_slow_uplink` | Its exact form passed. | The 200 s hide nothing: the defect's 3,500 records/s never reach the mean of 5,000. The link has since shrunk from 20 to 7 Mbit/s, with the upload. |
| `test_backlog_persists_near_uplink_capacity` | It passed at 20 Mbit/s, and failed as expected at 4. | As strict. The load's share of the link is the same, the expected failure is no longer intermittent, and the README has it. |
| The remote case of `test_slow_stream_reader_reset_beside_unread_responses` | It failed as expected in 4 of 4 runs. | It stays intermittent. The cause of its second pass is still unknown. |
| `test_emptied_gateway_with_full_disk_leaves_draw_pending` | Not run. Its body is unchanged, and it must now pass. | It [never showed its bug](bugs/rolled-back-gateway-leaves-draw-pending.md) reliably. `test_rolled_back_gateway_leaves_draw_pending` does. |
| `truncated_receipt_page_and_stream_are_prefixes_of_the_true_ones` | `apply_truncation` waits for the flush. | The sleep in the product is gone. |

## Copies, leases and directories

| Test | Evidence | Verdict |
|---|---|---|
| `test_launch_drops_no_confirmed_block`, `test_running_copy_without_shards_of_earlier_records_is_refused` | Both require the refusal again, with the count of confirmed records. | The product was fixed. |
| The wait for shards in `test_running_copies.py` | Those records are confirmed after the copy has begun. | The old set-up was wrong, since a receipt needs only a quorum. `test_incomplete_copies.py` covers the records from before a copy. |
| `test_runs_share_a_cluster_and_remove_their_jobs` | The kill of a gateway's task leaves only the check `requests` inconclusive. | That verdict is right, but sparing the task lost the test of its restart. **The kill returns** as a second case. |
| `test_replaced_holder_does_not_refuse_the_retry_of_a_saved_draw` | The old form passed 30 of 30 runs, so its failure was not reproduced. | The old test was wrong: 503 is a documented answer, which it accepted for the first attempt. Any other status or receipt still fails. |
| The repeated removal in `test_data_directory.py` | | Only the set-up changed. A running network may create a file. |
| `check_receipts` | | It compares the same records. It never looked beyond the last receipt, and `check_network` asserts the count. |

## The deleted tests

By name, 67 Python and 261 Rust tests of 0.4.0 are gone.

| Group | Comparison | Result |
|---|---|---|
| 22 process tests of findings | All were run. | 11 pass. 4 depend on removed messages between gateways. 7 get a suspected finding, of which 0.4.0 proved 4. Those have a correct twin: a drand client that verifies its rounds (two tests), a poll that may be the player's wait, and waiting tasks. `test_later_page_withdraws_duplicate_write` had no replacement, and **returns**. |
| 13 of running copies, and 1 of a restored host | By their assertions | They required that a launch repairs a copy in place. The new ones require a refusal, a restore of the same records, unchanged logs, and an audit without the gateway. The kills during an alignment became `test_killed_restore_is_repeated`. The restored host must now refuse to start. |
| 15 of faults in partitions, and 2 of replacements | By their assertions | No ended fault returns, no acknowledged one is lost, and a heal counts once, as before. A minority now refuses the change. `test_final_faults_match_responses` checks that under random failures. |
| `test_gateways_of_one_machine_count_a_remote_selection_once` | It fails: with all supervisors paused, the fault selects 0 requests instead of 4. | A [documented cost](../crates/rendezvous/README.md#changes-of-faults) of an exact count. The new test has no pause. |
| 6 of draws | 4 were run. | 2 pass. One needs the time that a claim took, and in the other the abandoned draw is now forwarded and saved, so it rightly uses the instruction. The 2 of format 1 tested a refusal that is gone. |
| `test_idle_gateway_lags_without_leader` | It passed. | A simulator test has the same bound. |
| 6 of the SDK and the tutorial | By name only | The retry rules are conformance cases. |
| 61 Rust tests outside the redesigns | By the similarity of their bodies, and 15 by their diffs | 47 have a successor in their crate, mostly a rename. Two follow a change of the protocol: the audit and the monitor accept a deferred check at an epoch's end. Two are the simulator's searches above. Most others tested removed code, such as claims and height requests. |
| 200 Rust tests of findings, operators, readings and merged plans | **Not one by one** | Their code is gone. Seeded tests state the invariants: `a_draw_on_a_known_value_is_late_under_all_faults`, `correct_apps_get_no_proven_finding_under_random_faults` and `each_defect_is_proven_under_random_faults`. |

Tests that write through a second gateway now exercise forwarding, because a second stream of keyed writes no longer exists. `test_write_lease.py` covers the change of its holder.

## Overflow checks, disks and the packaged binary

`scripts/test --nightly` now builds with overflow checks and uses no tmpfs. The nightly workflow also runs two stages on the static binary, which skips the tests that need `LD_PRELOAD`.
The `dev` binary was the other option for overflow checks, but its timing differs from a release's. These samples ran on a disk, and none failed:

| Binary | Tests |
|---|---|
| With overflow checks | 133 regression tests of 11 files, 38 Rust tests of recovery, logs and faults, and the history check in both beacon modes |
| Static, with the profile `release` | 64 regression tests of hard stops, resumes, leases and processes |

The workflow itself passes `actionlint`, and has not run.

## Whole runs

The repository has no record of a whole `--nightly` run, of a pass on 2 cores, or of 200 explored runs of correct apps on the commit of 0.5.0. The review made none of them.

At `e5e179f3`, `.ci/run --nightly` passed its 3,472 tests with seed 1465289018, with overflow checks and on a disk, in 15 minutes on 32 cores. So did all ten profiles of the history check's `suite`,
with seed 2027, and 100,000 simulator seeds from 9000000.
Two tests got new set-ups after [a refused CI run](chance-failures.md#a-slower-and-noisier-machine), with the same assertions:

- `test_faulty_leaders_use_backoff_after_partition` polls faster, which makes nothing easier.
- The tests of repaired shards partition a wiped validator for 1 s, so that its gateway can redial. The repair from peers that this excludes is correct too. It is a sleep and no barrier, so a gateway that stalls for longer can still fail the test.

The first receipt that once took 3.12 s of 3 s keeps its bound. The simulator still has no HTTP, no readers and no real signatures, which only process tests cover.

## Changes after 0.5.0

| Change | Verdict |
|---|---|
| The barrier in `test_large_write_timeout_behind_proxy_hides_duplicate_write` | The old set-up was wrong: without a FIN, no gateway can know that a receipt is lost. The sizes, pauses and assertions are unchanged. |
| `test_new_writes_are_refused_while_the_removal_is_far_behind` | The old test required a refusal for a file that no removal can free, which was the bug. The new one has a real backlog and the same four assertions. Its waits allow 120 s instead of 60, and no promise names that time. |
| `test_damaged_key_without_a_seed_stops_only_its_node` | The old form still fails: its key is damaged before the first launch, and the machine refuses with the file and the remedy. That is right, since nothing is stored yet, and after a launch the new test requires more than the old one. The new tests lacked the old malformed file before a launch, and a write after the repair. **Both are added.** |
| `wait_alone_refuses_nothing_while_no_key_is_forgotten` | The old test stated the bug. The new one allows a wait of exactly the window, and a seeded test refuses each earlier attempt after a 422. Stricter. |
