# Cutoffs from the operators

## Problem

A draw is `late` if its round is at most its cutoff. Until 0.4.0 the cutoff was the gateway's wall clock after the commit, and each way in which a round can be
public before that clock reaches it had its own correction: the operators' highest round, lists of early rounds with acknowledgements, heights that exempt earlier
draws, anchors that bind those heights to a chain, and waits for the heights. About 30 files in `journal/bugs/` are fixes to that mechanism, and it had 1,984 lines in 7 crates.

Three wrong answers remained, and each needed one more correction:

| Case | Cause |
|---|---|
| A power loss before the operators' fsync, and a clock that steps back | An operator published a round before it stored it. |
| A clock that steps back, and operators that answer 30 s later | An answer described its own time, not the commit's. |
| An operator's files are deleted | A missing file read as "nothing published". |

No rule on blocks alone can be sound, since the same blocks can commit before or after a round is public. Someone must state the order, and only the operators know it.

## Invariant

**An operator stores a round before it signs it, and a cutoff is at least the answers of two operators.** A value needs two signers, and any two answers include one.
A query has the commit's age on the writer's monotonic clock, so the operator compares two times of its own clock, and a message's delay only makes a draw late.
`crates/beacon/README.md` has the protocol. The type `StoredRound` enforces the first half: only the log creates one, and the only call of the signer requires it.

## Options

| Option | Why not, or why |
|---|---|
| Only add the fsync, and compare the published round at the commit's age | It closes two cases, and keeps every list, anchor and wait, with their four open conservative cases. |
| Each operator stores one highest round | A leak of a lottery's round, a day ahead, would flag every draw for a day. |
| Operators release a round only on a committed header, as on demand | The beacon would stop with the quorum. |
| Order signatures and commits by heights | That was the old design. An operator knows only the heights that it has been sent, and a restore reuses them. |
| **Order them by time, and identify a commit by its block's hash** | A late query is as good as a prompt one, and another chain has other hashes. |

On demand the chain already orders a draw and its round's closure, so operators store nothing there, and no fsync enters that mode's latency.

## What changed from the first design

The first design had a model of one draw. Writing it against the existing tests changed these parts.

| First design | Problem | Built |
|---|---|---|
| The margin for a hostile operator uses each operator's wall clock at the commit's age. | After a writer's reboot the age is unknown, so every draw without an answer became late. `test_power_loss_forgets_clock_reading` would have passed only because it keeps the boot id. | The writer sends its own wall clock's round, as before, and operators keep the lowest. It survives a reboot, and it is what `clocks.bin` and `readings.json` of 0.4.0 hold. |
| Operators keep their answers in memory. | A test wipes the gateway and restarts every process, and requires the same flag. | They store the commit's time, before they answer. A time does not depend on the rounds asked about, so a successor that knows none can use it. |
| Rounds from the file precede every commit. | Each restart would flag the draws whose answers were outstanding. | The file has the times and the boot id. A new boot continues above all stored times, which keeps the order of the stored rounds and commits. |
| A query has the highest round of the draws. | A block with a table's draw and a lottery's would be flagged by any leak between them. | Up to 16 ranges |
| A gateway triggers `leak_round` only after two answers. | The selected request would wait for an operator's write, and for two operators. | The selection has the block's hash, and the operator stores that commit first. |
| A flagged draw waits 2 s for lower answers. | Cutoffs are stated in order, so each late draw would delay the timely ones behind it. | It waits only if an answer is missing or took over 0.5 s. |
| A preallocated file of ranges | All three operators write at the same instant, so one power loss could tear all three files. | Appended lines. A torn last line is one on which nothing has acted. |
| A signature precedes a commit if either clock says so. | That was for a frozen virtual machine, but helps only once its wall clock is corrected, and then the writer's round covers every due round. | The monotonic clock only, as a stated condition |

Storing all rounds up to the current one at each start looked simpler than storing single rounds. But after a reboot the operators start before the gateway asks, so the rounds of the downtime
would flag its draws. The range is stored at the first request for an old round, which also bounds the fsyncs of a backlog to one.

The estimate was 1,750 lines removed and 500 added. The source shrank by only about 480 lines, because the stored times, the file and the imports were not in it.
The gain is in the rules: no heights, anchors, acknowledgements or waits remain, and one file replaces three.

### A wrong guess: only signed rounds matter

We assumed that a round which nobody has requested is secret, even while two operators drift an hour ahead. That is true, and it keeps the invariant. But
`honest_leaders_commit_no_round_early_when_all_operators_are_an_hour_ahead` failed: users inject that fault to get late draws, and anyone could have asked for the value.
Counting every round that one operator's clock has reached fails another test, in which one drifts and one is paused. So an operator counts those rounds only once another's partial
signature shows that it drifts too. That state is in memory and ends with the drift. The invariant does not depend on it.

## Evidence

`cutoff_invariant.rs` runs the production operator, collector and ledger under seeded crashes, power losses, wipes, pauses, disk errors, stalls, drifts, leaks, clock steps, and delays of up to 3 s.
A value counts as known once two operators have called their signer. The simulator checks the same on whole networks, as `fair_draws`.

| Faults, in 500 seeds each | Draws on a known value, all late | Timely draws | Of those, late |
|---|---|---|---|
| All | 3,131, of which 339 were saved over 1 s before their due time | 1,919 | 376 |
| A hostile operator that answers 0, clocks within 0.5 s, and all losses | 3,582 | 2,227 | 226 |
| Crashes, pauses and disk errors of the operators | 5,364 | 8,557 | 0 |
| An operator that answers with the highest round | 7,974 | 10,532 | 0 |

A draw counts as timely if its writer was running and its round was at least 1 s away. The first two rows have a fault about every second, so their last column is no rate for real networks.

Each part was then removed by itself:

| Without | Result |
|---|---|
| The write before the signature | A known draw is not late, first in seed 17 |
| The second answer | The same, in seed 0 |
| The signed rounds in an answer | The same, in seed 0. The simulator also reports `fair_draws`, in 18 seeds. |
| The copy after a lost file | The same, in seed 18 |
| The offset of a new boot | The same, in seed 23 |
| The clock margin | The same, with the hostile operator, in seed 36 |
| The age | 385 of the 8,557 timely draws of the outages are late |

On real processes, `test_delayed_operator_answer_clears_late_flag` and `test_deleted_operator_files_clear_late_flag` fail with 0.4.0 and pass now.

### Latency

Each run had 60 draws on 4 validators and 3 cores of a busy machine, alternating with 0.4.0. That was a release build and the new code a development build, so the runs show only that no
wait was added. No draw was late. The figures are the median and the maximum, in ms.

| From | Release | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Periodic: the round's due time to the outcome | 0.4.0 | 156, 182 | 164, 201 | 180, 189 |
| | New | 170, 186 | 154, 180 | 162, 194 |
| Periodic: the request to the outcome | 0.4.0 | 3,720, 5,143 | 3,732, 5,131 | 3,685, 5,148 |
| | New | 3,651, 5,053 | 3,669, 5,094 | 3,653, 5,071 |
| On demand: the request to the outcome | 0.4.0 | 173, 708 | 158, 252 | 200, 296 |
| | New | 167, 304 | 120, 226 | 188, 234 |

One run of each under the `hostile` preset, with 7 validators and its 30 s outage, gave 9,478 and 33,077 ms from the request to the outcome with 0.4.0, and 9,499 and 33,106 ms now. No draw was late.

## Review

The review compared flags with what a client could read. Three writers drew through two gateways, with a period of 1 s, while a reader recorded when each round was first readable from an operator.
Each beacon mode had four runs of 30 s, under drifts, leaks, stalls, `delay_receipt`, crashes and pauses of gateways, and SIGKILL of an operator or of all processes.

| Mode | Draws | Readable before the request, all late | Timely | Of those, late |
|---|---|---|---|---|
| Periodic | 763 | 329, of which 212 were not yet due | 420 | 26 |
| On demand | 855 | 158 | 662 | 2 |

A draw counts as timely here if its round was not read until 0.3 s after the receipt and, with a periodic beacon, was due over 0.6 s after it. No draw stayed pending, and both gateways gave the same flags.
The causes below follow from the times of the draws and the faults.

| Timely and late | Cause |
|---|---|
| 18 | Two operators drifted, so anyone could have requested the round. |
| 5 | One round was stored 0.4 s ahead during a drift, which ended before its signature. |
| 3 | The holder of the write lease crashed with the draw in flight, and returned after the round was due. The other gateway had given the receipt 0.7 to 1.4 s before the due time. |
| 2, on demand | Probably `allow_late` on a closed round that the reader never read. The runs did not record the closures. |

At first the takeover of the lease did not include the former holder's draws without a cutoff. In one run such a draw was ready 21 rounds after the crash. The new holder now asks about them at once,
with its own commit times, which also clears the three flags above. The chain's rules are unchanged, since any writer's header could state another's cutoff already.

| Whose draws the holder takes over | Assessment |
|---|---|
| Those of every other writer | A running embedded client would always share the [window](late-flag.md#what-no-design-removes) in which two writers state a cutoff. |
| Those of the holder that the ledger names | The ledger would need a new field, for a case that needs no agreement. |
| **Those of each writer that this process has seen as the holder** | Chosen. A process that has missed a whole tenure waits 20 rounds for its draws, as before. |

That window now also opens for a holder that has seen the commit, reaches no two operators until 2 s after the takeover, and returns before the new holder's header is committed. Both flags are true in it.
`cutoff_invariant.rs` moves the lease at random under all faults, and requires that a holder which misses its commit makes no timely draw late.

A second revocation appended the discarded cutoffs behind those that the first had left, and a fence, which can be replaced, could carry one. A cutoff covers all earlier draws, so either could give a draw
a later block's cutoff, which may be lower. They are now prepended, and no fence carries one.

Twelve mutations of `signing_log.rs` and `cutoff_vote.rs` each failed a test. The seeded tests caught all but an answer before the commit's write, which two scripted tests caught.

## Limits

- Two operators whose disks fail stall the beacon.
- An operator that has lost its file answers nothing until it has reached both others. If a hostile one claims to have signed every round, those two make every draw late.
- The copy has every round that was public. It lacks a round that only the lost operator had signed, which is safe because no operator keeps a partial of a round that it has not signed itself.
- One operator that has signed a round early, beside one that is unreachable for 2 s, now flags a timely draw. 0.4.0 required the group signature as proof. A partial signature has no such proof that
  is safe to send, and waiting for the third operator would stop all later draws.
- The windows of [`late-flag.md`](late-flag.md#what-no-design-removes) remain. In each of them, both flags are true statements.
