# `explore` on two new apps

## The problem

The [first results](explore.md#results-on-the-examples) came from apps that the author of `explore` had read. The goal is about other apps: with no options, expose 90% of
the defects that any legal fault can, within 5 minutes each on 4 cores, with scenarios of one or two faults that fail in 9 of 10 replays.

## Method

The apps and their 27 defects are model-written. The model had read the user docs, among them the list of faults, but neither the code of `explore` nor
what its manual says about the search. That list may have steered the defects toward faults that exist. The defects were fixed before the first search,
and each passes its tests on a healthy network, in 0.7 to 4 s with rounds on demand.

| App in `tests/explore` | Client | Defects |
|---|---|---|
| `loot_shop`: purchases, weighted draws, and a ledger consumer with checkpoints in SQLite | Python's `http.client` | 17 |
| `tournament`: two instances with a lease, a bracket draw and a prize | The TypeScript SDK | 10 |

```sh
python tests/explore/measure_apps.py --binary target/release/wildgate --jobs 3 --replays 0 --stop-at-first-failure
python tests/explore/measure_apps.py --binary target/release/wildgate --jobs 3 shop/id_before_data shop/lookup_then_resend shop/resume_at_head
python tests/explore/measure_apps.py --binary target/release/wildgate --jobs 2 --explore-options "--time-limit 9m" shop/none cup/none
```

**The conditions were not those of the goal.** Three searches shared two saturated cores of a busy machine, so each had a sixth of the goal's CPU time. The binary
was a release build of 31e55249 without LTO, and the data was on tmpfs. To fit all defects, each search was interrupted at its first failure, so only a few were
shrunk. Each defect had one search, with a random seed. A pilot on four of the shop's defects, under pytest, exposed them in 27 to 41 s. The suite then moved to `unittest`, to save CPU time.

## Blind results

23 of the 25 defects that a fault can expose made a run fail (92%), in a median of 37 s and 30 runs. The runs include about 5 without faults.

| Defect | Seconds | Runs | Fault of the first failed run |
|---|---|---|---|
| `timestamp_in_retry` | 9 | 5 | `save_late` |
| `timeout_is_failure` | 8 | 6 | `save_late` |
| `lookup_then_resend` | 10 | 9 | `save_late` |
| `refusal_resets_key` | 11 | 10 | `lose_response`, then 503 |
| `five_attempts` | 33 | 41 | `lose_response` for 4 s |
| `incomplete_read` | 16 | 14 | `truncate_response` |
| `background_deposit` | 110 | 112 | `hold_write` of one kind for 4 s |
| `round_in_draw_key` | 14 | 8 | `lose_response` |
| `round_due_is_fatal` | 27 | 24 | `expire_round` |
| `operator_randomness` | 7 | 6 | `beacon_equivocation` |
| `short_page_is_last` | 28 | 28 | `shorten_page` |
| `resume_at_head` | 43 | 30 | `refuse_read`; the test hangs |
| `id_before_data` | 41 | 43 | 7 random faults |
| `decode_per_chunk` | 37 | 43 | 9 random faults |
| `order_buffer_reset` | 50 | 44 | `break_stream` after 2 events |
| `retry_without_key` | 101 | 52 | `hold_write` of one instance for 4 s |
| `race_rejects_entry` | 91 | 47 | 8 random faults |
| `closed_after_receipt` | 111 | 49 | 8 random faults |
| `instance_in_prize_key` | 114 | 46 | `stall_stream` for 4 s |
| `late_draw_replaced` | 45 | 26 | `expire_round`, late |
| `cancel_on_draw_timeout` | 107 | 68 | `withhold_round` for 12 s |
| `validator_outcome` | 29 | 6 | `partition`; its finding needs no fault |
| `idle_stream_is_complete` | 74 | 33 | `refuse_read` |

| Missed | Runs | Does a legal fault expose it? |
|---|---|---|
| `single_draw_poll` | 249 | Yes: `withhold_round` for 17 s. |
| `missing_beacon` | 188 | Yes: `beacon_delay` of 15 s on a periodic beacon. A delay of 7 s and a stall of 15 s do not. |
| `roster_from_other_gateway` | 115 | No. The owner's claim is a write, after which its gateway shows all earlier entries. It passed under `lag_reads`. |
| `unfenced_phase` | 181 | No. The test waits for both instances, and the last record of each is `finished`. It passed with that write held beyond the lease. |

The last two answers are arguments with one trial each. If either is wrong, the rate is 88% or 85%.

The correct shop passed all its 260 schedules, and the correct tournament all its 249, on the same saturated cores.

Three searches ran to their end. `id_before_data` and `lookup_then_resend` shrank to one fault. `resume_at_head` reached the time limit with four faults, and with three
hangs under one fault each that were still `undecided`. The first scenario of each failed in 10 of 10 further replays.

## Changes

**A draw outlasts the app's `wait`.** The app waited 15 s, and the longest delay is 12 s. A longer default was [rejected before](explore.md#what-a-review-changed), since it
reaches the retry limits of correct apps. But `wait` is a timeout that the trace shows, so one schedule now withholds a round for 2 s more. An explicit `--long-delay` stays an upper bound.

**Some runs have a periodic beacon.** Rounds on demand do not age, so with no options `beacon_delay`, `beacon_drift` and `leak_round` never ran. An app that reads the beacon now gets those
on a periodic network. A test may depend on rounds on demand, so they count only if a periodic run without faults passes. That control run is one more schedule; as a second baseline it would
delay every search by all its draws. `beacon_delay` also lasts three times its delay, because otherwise it ends at about the time that the draw before the read settles.

**A hung run releases its share of the cores.** Under most faults on its stream, `resume_at_head` waits idle for 20 s, and kept other runs from starting meanwhile.

| Option | Result |
|---|---|
| Shrink timeouts last, and give their replays a small share | Worse, and removed. The candidates of the other failure hang too, so it still had three faults at the time limit, and no hang was replayed. |
| Release the share after a fixed multiple of the baseline | Not tried. On a busy machine every run exceeds it, which would start more runs. |
| **Release three quarters of it after twice the duration of the latest passing run** | Chosen. A busy machine raises that threshold too. In one side-by-side trial of 150 s with seed 1, it finished 89 runs, and the first option 72. Both shrank the assertion to one fault, and left three hangs `undecided`. |

## Tuned results

These searches ran to their end, two or three at a time on the same cores. They precede the last change, and have its removed first option.

| Defect | First failure | Scenario | Failed replays |
|---|---|---|---|
| `single_draw_poll` | 62 s | `withhold_round` for 17 s | 10 of 10 |
| `missing_beacon` | 62 s | `beacon_delay` of 12 s | 10 of 10 |
| `closed_after_receipt` | 80 s | `delay_receipt` for 1.3 s | 10 of 10 |
| `instance_in_prize_key` | 47 s | `stall_stream` for 4 s | 10 of 10 |
| `resume_at_head` | 46 s | Three faults at the time limit | 10 of 10 |

The other defects were not searched again, so 25 of 25 is a sum over two versions. With all changes, the correct shop had no failure in the 101 of its 266 schedules that ran
before an interruption, which start with the periodic ones.

## With the goal's four cores

Five of the shop's defects were searched to the end, one at a time, on 4 cores that also ran compilers at a low priority. Three searches of the tournament did not start, because the checkout lacked the SDK's link in `node_modules`.

| Defect | First failure (s) | Whole search (s) | Faults of each failure's scenario | Failed replays of the first |
|---|---|---|---|---|
| `timestamp_in_retry` | 4 | 94 | 1, 1 | 10 of 10 |
| `five_attempts` | 11 | 122 | 1, 1, 1 | 10 of 10 |
| `decode_per_chunk` | 9 | 91 | 1 | 10 of 10 |
| `order_buffer_reset` | 12 | 91 | 1 | 10 of 10 |
| `resume_at_head` | 15 | 290 | 1, 1, 1, 1, and 10 for a hang | 10 of 10 |

So 11 of 12 scenarios have one fault. In [the manual's trial](manual.md), a model that had read only the guides shrank each of its own app's five bugs to one fault.

## Still open

- Shrinking starts only after 60% of the time limit, even if a run fails in the first seconds. Ctrl-C before that leaves every failure `undecided`.
- A hang under a long delay is missed on an overloaded machine: the test of that case failed once beside four other searches on two cores, and passed without them.
- Without a JUnit file, all of Python's bare `assert`s form one group, `AssertionError`, and all failures of one `node:test` case form another.
