# One checker for the trace, with proven and suspected findings

## Problem

The findings were inferred online, by an observer in each node and an inspector that questioned them ([live findings](live-findings.md)). Each had bounded tables and
read wall clocks, and every request whose meaning was open got a further heuristic. That took 7,000 lines in `crates/findings` alone, and a page of limits. The table at the end
lists the verdicts that were still false or missing. Most had one of three causes: a table evicted what a rule needed, a pause was measured on the wall clock, or the
requests of a correct and of a defective app were the same, and a heuristic had to pick one.

## Options

| Option | Result |
|---|---|
| Fix each verdict in the observers | Rejected. Three earlier fixes of the refusal table each caused the next bug, and six rows are undecidable. |
| Check the whole trace at each query | Rejected on paper: 50,000 writes a second are 10 MB/s of entries. |
| Count every undecidable case as unchecked | That is what 0.4.0 did in part. It makes a correct app's run inconclusive, so each case was given a heuristic instead. |
| One incremental checker, with a second level for open facts | Chosen. A suspected finding fails nothing by default, so a rule can say what it does not know. |

The checker sorts entries by time up to a watermark, and expires state at entry times, never at a watermark. So no split of a trace can change a result.

## Decisions in the rules

| Question | Choice, and what was rejected |
|---|---|
| Is a draw ready per position or per round? | Per round, so a restarted gateway needs no table of draws. A draw on a round that is ready already waits only for its cutoff, which no entry dates. It is certainly pending only up to the last response that says so. |
| Does a read resolve a lost write? | It leaves it suspected, unless it has the write's operation. The design let any read resolve it, but then the test's own read hides the defect in silence. This newly shows the card game's `abandoned_bet`. |
| When has the app stopped waiting for a draw? | If it never requests it again. The old rule measured pauses between requests, which gave three rows of the table. Any later request now leaves the redraw suspected, also that of an app which needs both draws. |
| Is a copy a duplicate if the first write later gets its receipt? | No, against the design's wording: two players with equal bets send exactly that. One operation on both proves it anyway. |
| Does `age_ms` rule out a hidden earlier attempt? | No. It covers one call, and a caller may repeat a call with its own key. It only moves the first attempt earlier. |
| Is a slow retry loop proven? | With exactly one answer, and three attempts in one `Retry-After`. The design proved only 8 in one `Retry-After`, which would lose a tight loop on saturated cores and a promise of 0.4.0. With two attempts, two tasks of which one gives up send the same. |
| Is a resumed stream that skips a record proven? | Only with an operation. Another consumer that starts at the head sends the same request. A repeated event is no finding, since the app may discard it. |
| Is a short page without a successor a finding? | No. An app that wants only the first records sends the same request, with no fault involved. |

## What went wrong

- The seeded model of correct apps failed at seed 18 with a proven `abandoned_write`. A first attempt was recorded after its retry had the receipt, because of a clock's error, and the
  write's state was gone. A paused gateway does the same on real networks. The checker now keeps the set of positions with a receipt, as ranges.
- At first any second equal record made a write look like a heartbeat. A retry loop without a key, which loses several receipts, was then only suspected. Only a record that follows an equal one *with a receipt* counts.
- Arrival times have a tick of 10 to 20 ms, and a retry follows its loss within 1 ms. With exact bounds no duplicate was ever proven, and each bet that followed an outcome was suspected. Both comparisons have a tolerance of 50 ms.
  That tolerance then proved a duplicate for another player's record just before a crash, so the copy must also be saved after the loss.
- A pause of any gateway left every late bet suspected. Once the pause ends, its requests are in the trace, so they are now joined to their bets instead.
- A crash's gap lasted until the gateway had read its log. Without a quorum that is never, although the gateway answers 503 and sees each retry. The gap now hides requests only until the first one.
- On a real network the supervisor took 404 MiB after 14 s at 200,000 records a second. The model's writes have one record, so it had not shown that each draw kept its whole batch for a minute.
  A draw now keeps only its own record, and beyond 8,192 draws a ready one is kept only for the writes that may need it. The peak is 60 MiB over 36 s at 100,000 records a second, in a debug build.

## Side by side

56 traces of the three example games, with and without defects, were recorded beside the old findings. The checker proved every name that the old code had, and no other.

| Runs | Old | New |
|---|---|---|
| Correct card game and roulette, 5 runs | none | none |
| Correct hole cards, 2 runs | none | suspected `needless_allow_late`, in the test that cheats on purpose |
| Roulette `new_key`, each of 2 runs | 60 `duplicate_write` | 52 proven, and 8 suspected in the tests with two equal bets |
| Roulette `resume_at_head`, 2 runs | none | 5 suspected `skipped_events` each |
| Card game `abandoned_bet`, 3 runs | none | suspected `abandoned_write` |
| Card game `public_value`, 3 runs | none | suspected `abandoned_draw` in 2 |

## Cost

`cargo test --release -p wildgate-findings --test checker memory -- --nocapture` decodes and checks 50,000 writes a second, 1% of them draws. With faults, 5% lose a receipt and 5% are refused once.
The machine had a load average of 70 to 130, so the figures are upper bounds.

| Step | Cores with faults | Without |
|---|---|---|
| First version, in batches of 10,000 entries | 0.124 to 0.177 | |
| foldhash in place of streaming XXH3 for identities, and no look at a scope's ready draws for a later bet; not measured apart | 0.094 to 0.119 | |
| Batches of 32 entries, and saved records indexed only after a loss; not measured apart | 0.084 to 0.095 | 0.063 to 0.064 |

The test's process peaked at 88 MB before that change to the draws. What remains is mostly cache misses and `malloc`. [Later work](trace-cost.md) is about batches of draws. The goal of 0.06 cores for the checker and the recording together is missed.
So is that of 3,500 lines: `crates/findings` has about 4,000, and the format, the recording, the collection and the commands about 3,100 more.

Memory is bounded by time, not by counts: open requests, refused writes for 60 s, ready draws for 60 s (under load, 1 s beyond the oldest unsaved write or outage), reads for 35 to 120 s, and the last 8,192 saved records or those of the last second. It grows with unresolved
writes and findings, and by 16 bytes for each draw's id. Under load, a copy that precedes its original's loss by over a second is forgotten, unless a gateway is paused. Such a copy could only be suspected.

## The verdicts that were false or missing

Names are those in [bugs](bugs/). Rust tests are in `crates/findings/tests/checker`, and those that start with `test_` in `tests/regressions`.

| Bug | Now | Tests |
|---|---|---|
| `crash-flags-pipelined-bet` | Gone if the waiting bet was read and has a key, else suspected | `retry_of_a_pipelined_bet_is_not_proven_late_after_a_crash`, `test_false_bet_after_draw_on_other_forms_of_pipelined_bet` |
| `failover-flags-timely-bets` | Gone | `retries_on_another_gateway_are_not_late_whatever_their_data_and_number` |
| `clock-step-gives-false-redraw` | Gone | `step_of_the_wall_clock_is_no_pause_of_the_app` |
| `forward-step-gives-abandoned-write` | Gone | `step_of_the_wall_clock_changes_no_verdict_on_a_write`, `test_forward_step_gives_abandoned_write` |
| `clock-step-gives-abandoned-write` | Gone | `time_after_the_apps_exit_does_not_make_a_write_abandoned`, `test_clock_step_gives_abandoned_write` |
| `pause-hides-late-bet` | Suspected | `bet_that_waits_in_a_paused_gateway_until_the_draw_is_ready_is_suspected_without_its_arrival`, `test_pause_hides_late_bet` |
| `timer-tick-hides-late-bet` | Suspected, and proven with `Wildgate-Call` or `delay_receipt` | `arrival_that_straddles_the_draw_is_suspected_unless_a_header_dates_it`, `delayed_receipt_separates_a_timely_bet_from_one_that_follows_the_receipt` |
| `crash-hides-uncompared-bet` | Proven | `crash_of_its_gateway_hides_no_late_bet`, `test_crash_hides_uncompared_bet` |
| `refusal-outlasts-draw` | Suspected under a new key, and proven with an operation | `refusal_that_outlasts_the_draw_hides_no_late_bet`, `test_retry_on_other_gateway_hides_late_bet` |
| `other-traffic-hides-duplicate-write` | Suspected, and proven with an operation or `save_late` | `page_in_between_leaves_a_duplicate_suspected_unlike_a_stream`, `operation_decides_a_duplicate_beside_a_spectator`, `duplicate_can_overtake_its_original_beside_a_spectator` |
| `saved-key-hides-late-bet` | Gone: a key ends with its receipt | `refusal_explains_no_bet_once_its_write_is_saved_on_any_gateway` |
| `outage-hides-abandoned-write` | Suspected for up to 30 s after the outage, and then proven | `outage_leaves_an_abandoned_write_suspected_while_a_backoff_may_last`, `test_outage_hides_abandoned_write` |
| `evicted-refusal-flags-timely-bet` | Gone with the key, and suspected under a new one | `timely_bet_with_a_new_key_is_only_suspected_after_any_number_of_refusals`, `test_evicted_refusal_flags_timely_bet` |
| `unseen-draws-leave-timely-bets-unchecked` | Gone | `bet_among_thousands_of_draws_is_judged_exactly` |
| `serial-probes-leave-bets-unchecked` | Gone | `bet_among_thousands_of_draws_is_judged_exactly` |
| `missed-draws-delay-writes-after-reboot` | The observer's fetches are gone | `test_missed_draws_delay_writes_after_reboot` |
| `equal-record-before-crash-is-duplicate` | Suspected | `equal_record_before_a_crash_or_a_timeout_is_only_suspected`, `test_equal_record_before_crash_is_duplicate` |
| `waiting-tasks-are-refused-for-longer` | Suspected, unless exactly one of three or more tasks gets an answer | `waiting_tasks_are_never_proven_whether_they_succeed_or_give_up`, `loop_is_proven_unless_two_tasks_could_send_its_attempts` |
| `gateway-pause-gives-false-redraw` | Suspected | `pause_of_a_gateway_or_a_retry_after_is_no_pause_of_the_app` |
| `held-write-sees-stale-log` | Proven | `held_bet_is_judged_as_of_its_arrival_although_its_gateway_catches_up` |
| `large-write-hides-timeout` | Suspected if the half-close may be a timeout | `receipt_after_a_half_close_leaves_both_findings_suspected`, `test_large_write_timeout_behind_proxy_hides_duplicate_write` |
| `closed-stream-hides-abandoned-write` | Suspected | `stream_that_may_be_closed_leaves_an_abandoned_write_suspected`, `test_closed_stream_hides_abandoned_write` |
| `gateway-crash-during-delayed-receipt-hides-duplicate` | Proven after a crash, and suspected with a lost machine | `retry_that_is_open_when_its_machine_is_lost_leaves_a_duplicate_suspected` |
| `equal-bet-consumes-refusal` | Suspected without a key | `refusal_explains_no_bet_once_its_write_is_saved_on_any_gateway` |
| Heartbeats, several hands on one key, a drand client | Suspected | `heartbeats_are_only_suspected`, `bet_on_another_hand_of_one_key_is_only_suspected_without_a_scope`, `drand_client_of_one_operator_is_only_suspected` |
| The test's own reads and waits | Suspected, and proven with an operation | `read_that_may_be_the_tests_leaves_an_abandoned_write_suspected`, `wait_that_outlives_its_timeout_leaves_a_redraw_suspected_unlike_a_late_disconnect`, `operation_decides_a_redraw_that_a_test_waits_for` |

`correct_apps_get_no_proven_finding_under_random_faults` runs 1,000 seeds of six tables on two gateways, with refusals, lost and held writes, crashes, pauses, stalled rounds and a clock's error.
`each_defect_is_proven_under_random_faults` shows that the same model can fail, and `any_split_of_a_trace_gives_the_same_findings` covers the watermark.

## What the review changed

The first version still proved three kinds of finding for correct apps, and passed two kinds of late bet in silence. The review found a sixth case.

| Case | Now | Rejected |
|---|---|---|
| An unanswered heartbeat with new `data` | Suspected if another write has a different record with its `kind` and `key`. A bet, a draw and a write with an operation stay proven. | Suspecting every write without an idempotency key, since the SDKs give each heartbeat one. Suspecting every kind but bets and draws would lose a hand's only payout. |
| A bet for the next hand, whose `data` does not say so | Suspected if the key has any other draw and no `scope` is set. A proven redraw does not count. | Counting only later draws: a table that is stopped within a hand has none. |
| A bet on a draw whose round was ready already | The draw may be pending until a response has its outcome, for at most 60 s after the last sign that it was. Bets until then are suspected. | A trace entry for each cutoff, which would be exact, but serves only draws that are `late` anyway. |
| A bet that is recorded after its draw has expired | Suspected. Each scope keeps the last readiness of its expired draws, and its count of draws, in 24 bytes. | Counting it as unchecked, which would make an overloaded run inconclusive. |
| A write that the app cancels while `delay_receipt` holds it | A cancellation. It was a proven `abandoned_write`, since its entry looked like that of `lose_response`. | |

Three kinds of correct app still got a proven finding after that review. [Another entry](trace-assumptions.md) has them, and why they stay.
