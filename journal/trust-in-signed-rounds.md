# When an operator trusts its file

## Problem

The line `"complete"` in `signed-rounds.jsonl` never expired. Testers cleared the `late` flag of a draw on a known value with a replacement that started from a snapshot's file,
a replaced machine that returned, a truncated file, and a backup over the directory.

## Invariant

**An operator trusts its file only if nothing else can have signed with its share since the file's last line. Otherwise it first copies the rounds of both others.**

The supervisor names each such period, a *tenure*, by the launch's random id and the generation of the machine's admission. It also names the previous tenure, unless the directory may be a copy, or a process of this launch has run already.
The file's header has its writer's tenure, and the length and checksum of its lines. `complete` now says only that the file had no gap until its end.

## Options

| Option | Assessment |
|---|---|
| Remove `complete` from a snapshot's files | It fixes one of the four cases. |
| Ask both others at every start | No evidence is needed, but a restart beside a dead third operator would stop all draws, which must resolve with two. |
| Each operator records the partials that it has received, and returns them | A partial can be lost after its sender has combined the value, so the record is no upper bound. It also needs both others at each start. |
| A checksum per line | It misses a truncation at a line break. |
| One id per directory | It misses the restore of a single operator's directory from an earlier launch. |
| **A tenure and a running checksum in the header** | Chosen |

The header is overwritten after an append's fsync, and becomes durable with the next one. Before the fsync, a power loss could leave all three headers ahead of their lines, and all times would be lost.
A second fsync would double the cost of each round. So only the last append before a power loss has no checksum.

A copy used to give all rounds the time 0. Now that every restore and upgrade copies, that would flag each pending draw. A stale file is still a true prefix, so its rounds keep their times,
and copied ones get the time of its last line.

## Files of a common origin

The first version made every restore and upgrade wait for all three operators, where 0.5.0 needed two. But a copy helps only if another file is later than one's own. Three files from one snapshot,
from the backup of a single machine, or from the last launch of an earlier release are equally old, and any two of them include a signer of each round that they know.

| Option | Assessment |
|---|---|
| Two stale operators trust each other | It needs no supervisor, but two restored machines would then outvote the third that knows better. |
| The same after a timeout | It only makes that wrong answer rarer. |
| **The supervisor states the common origin, for generation 0 and the first process only** | Chosen. The operator still copies whoever answers, since 0.5.0 could not detect a truncated file. |

Machines that are restored one by one cannot know about the third, so their draws wait. They were also flagged, because the copy had no times. We had assumed that operators must remember which rounds were early.
It is enough that a copy has each round's age: the requester subtracts it from the time of its request, so a delay only makes a draw late. An operator's own rounds keep their true times until a copy lowers them.
A round from the sender's previous boot has no age, and gets the time of the stale file's last line.

## A process that outlives its replacement

The invariant was checked only at a process's start. **Now a replacement signs only once both others have stored its fencing token, and two answers count together only if neither has a higher token for the other.**

| Option | Assessment |
|---|---|
| A paused operator copies again | A pause beside a lost operator would stop all draws. |
| An operator answers only while the controller confirms its machine | Draws would need a majority of the supervisors. |
| Gateways compare the operator's generation with their plan | Embedded clients have no plan, a gateway's plan can lag, and `--from` resets the generations. |
| A producer ignores any operator that another has reported as replaced | One hostile operator could exclude both others. |
| An operator that hears of a higher token copies again | The same. |
| **Tokens among the operators, compared within each pair of answers** | Chosen. A liar spoils only its own pairs. |

A token is the wall clock's time at the start, or one more than a token that a copy reports, after which both copies are repeated. An operator learns a token only from its owner.

With the tokens alone the test still failed. The resumed process had stored the draw's commit, so its file was no longer a prefix, and after the restart the copied round got the time of that last line.
On a machine that has had a replacement, a stale file therefore counts as incomplete. The seeded model had missed that order.

At first a replacement still signed due rounds. But one whose wall clock is ahead takes early rounds for due. Signing nothing stops the beacon only while another operator is down too, and draws wait then anyway.

Without the comparison of tokens, the seeded model has a known draw that is not late in seed 314. With it, 10,000 seeds have none.

One case counts as two lost files: the original signs early after it has resumed, and the replacement's process then resumes in turn. The higher token then belongs to the one that knows less.
That needs an original whose supervisor stays paused. Two whole machines that took turns three times, each signing an early round, flagged every draw. The other signer could close the case by refusing
partials to a process with a lower token, which needs the token in those requests.

## A lone drift signs nothing

A copy turned one operator's signature into two answers, so a past drift of one operator flagged timely draws. Recording who has seen which partial is unsound, as above. Instead an operator
stores and signs an early round only once another has asked for one as high. That also removes two listed cases of timely draws that were late: one drifting operator beside an unreachable one, and a drift that ends
within 0.4 s of a round. A joint drift's round now waits for one more message and an fsync.

The first version put every waiting round into the backlog once the drift became joint. That delayed a client's request by 5 s, and six scripted tests failed.

## Backups

If all three files are rolled back, the others know nothing either. A second file with a random name, for early rounds only, survives a restore over the directory. It costs one more fsync per early round.
Renaming the main file would have done the same, but users' scripts and the snapshots name it.

## Evidence

`cutoff_invariant.rs` now also returns operators to old files, in 500 seeds under all other faults. If the operator trusts them, a known draw is not late in seed 7.
`no_truncation_or_changed_byte_gives_a_trusted_log_with_other_entries` tries every offset. The history check with `--machines 5 --restored` fails on 0.5.0, for the draw that it aims and for one that its load happened to send.

## Cost

After the restore of single machines, or a launch in which an admitted machine's operator wrote nothing, draws wait until all three operators have run once.
A launch [without an admission](bugs/second-restart-stalls-draws.md) does not count.

## What no design removes

| Case | Argument |
|---|---|
| A periodic network is restored elsewhere, or without its later files, after the original has signed a round early. | The restored bytes are the same whether or not that happened, and any future round may be the one. Periodic rounds cannot [jump](rounds-after-a-restore.md), since the clock names them, and the key is part of genesis. Only flagging all draws for good is sound. |
| Both signers of an early round lose their directories. | If the third was down meanwhile, the surviving state equals that of a run without the drift. Having the third record the requests that it hears would cover only the runs in which it listens, and lets the guarantee depend on luck. |
| Two operators leak in secret. | Their messages are those of honest ones. |
| One operator is hostile, and another's clock is over 0.5 s ahead. | The hostile one and the third then give the answers of a run without a signature. Requiring the answer of the remaining one lets any single operator stop all draws. A wider margin only moves the bound. |
| A monotonic clock stops. | A frozen operator takes a query's age for longer than its own clock has run, and so dates the commit before signatures that preceded it. No local clock shows the freeze. Without the age, 385 of 8,557 timely draws [were late](cutoffs-from-operators.md#evidence). |
| A release up to 0.3.0 has published a round under a drift, and has not stored it. | Nothing names that round. |

### A timely draw whose time no node has kept

If the only gateway stops before it has seen a commit, or loses its directory before two operators have the time, the draw is late once its round is due.
[Some such run exists in every design](late-flag.md#what-no-design-removes). We tried to shrink the window by letting the operators learn of each commit from the leader.

In the seeded model, each running operator got every commit at once, and used its own clock for the margin that covers a hostile operator. Under all faults, 298 of 1,943 timely draws were late instead of 343 of 1,907.
But beside a hostile operator a draw on a known value was not late, in seed 433.
The margin must come from the gateway's clock, since the guarantee relates the operators' clocks only to that one.

A variant without clocks is sound: a draw is timely if all three operators had the commit before their signatures. But then any one operator decides the flag after the value is public, by answering or not,
where it is now fixed. That trades a forfeited hand for a choice between outcomes, so we did not build it.

A model fixer checked, by analysis only, whether the cost can be paid on the rare path alone. The time must be stored before the gateway is lost, so that needs a sign that precedes the loss:

| Variant | Assessment |
|---|---|
| The gateway stores its reading on a quorum of validators while two operators fail to answer | It costs nothing on a healthy network, and would cover an outage of the operators. It needs new messages and a file on each validator, and an operator still cannot place that time among its early signatures. A gateway that stops before it sees the commit gives no such sign. |
| The gateway states its reading in a header during that outage | The leader then chooses the flag again, by committing or dropping that header once the value is public. |
| A successor asks the validators when they saw the commit | The question is rare, but each validator must have stored the time of every block with a draw. The flag would also depend on their clocks, which no rule reads. |
