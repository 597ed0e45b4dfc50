# Timers, and the cost of a view change

All runs: 100 validators on 4 shared cores at 20,000 records/s. Most are single runs, and the hostile p99 varies
by a factor of two between seeds, so the per-view timelines from `WILDGATE_LOG=debug` decided, not the p99.

## Problem

The first timers were 1.5 units for a view's first proposal and 3 for the work deadline, with a unit of one block
interval. A healthy network then had 35 to 114 timeout certificates per run, and a p99 of 0.7 to 2.7 s. With
deferred verification and a 44 ms interval, the hostile preset had 72 timeout certificates for 26 hostile turns.

The timelines showed a metastable state. Honest leaders' first proposals came 70 to 370 ms into their views, each
was deposed, and each view change added the load that made the next leader late.

| Cause | Change |
|---|---|
| A new leader and the relays opened up to 99 connections each, as the mesh was built in the background | Connect the mesh before the timers start. Launch went from about 0.9 s to 1.3 s. |
| Any commit reset the backoff, and failing views each managed one | Reset it after an epoch or six commits |
| Fast skip suspected every leader that had missed a deadline, so it skipped honest ones later | Suspect only a silent or provably faulty leader |
| A stalled view piled up a batch per interval, each a signature check for every validator | The producer stops after two unanswered batches |
| The new view's first certificate cost a second pairing check | Defer it too |
| The deadlines left no slack | 2 units between proposals, 4 for work |

These landed together (`7acc487`), so their single gains are not known. Afterwards: no timeout certificate when
healthy, with p99 204 ms; 9 and 11 under the hostile preset, none for an honest leader, with p99 397 and 515 ms.

## Later steps

- **Censorship by count.** A longer work deadline helps a censor. Counting empty proposals does not depend on load,
  and ends a censor's view after 120 to 220 ms.
- **Stale timeouts.** A third of the validators often time out just before a proposal arrives. A relay then
  amplified those timeouts and deposed a leader that was making progress. It now amplifies only while it is
  overdue itself.
- **The beacon's backlog.** At the end of a 30 s outage ten blocks in a row each carried an entry, which doubled
  their cost and deposed two to four honest leaders in all three runs. Entries are now five blocks apart.
- **The leader's priority.** Raising it with `nice`, as root, brought the first proposal from 41-74 ms to 18-22 ms
  and the first commit about 20 ms earlier. It needs a privilege that CI jobs lack, so it was dropped.
  `SCHED_BATCH` for all processes saved 0 to 6% of the CPU time and was dropped too.
- **The head start** gets the same early proposal with no privilege: the evidence goes to the new leader alone, and
  its proposal carries it. The guess that a quorum would then finish a third earlier was wrong. The scheduler
  shares the cores among all 100 checks, and the first commit stayed at about 110 ms. But the first-proposal timer
  could shrink to 1 unit, and a stalling leader's view from 141 ms to 101 ms (two alternating runs each).
- **Recent signers.** Each new leader and relay searched for the same invalid shares again, about 14 pairing checks
  with the preset's two or three senders and about 70 with 33. Preferring the signers of recent certificates,
  together with the head start, took p99 under 33 `invalid_signatures` validators from 1.8-3.0 s to 0.9 s.
- **The first round.** The unit followed the median time between blocks, which the rate limit holds constant even
  when a view's first round takes three times as long. Counting that round took the same case to 0.64 s,
  `withhold_data` from 1.1 to 0.84 s and `equivocate` from 1.2 to 0.8 s, one run each.
- **Repair bursts.** Under `withhold_data`, 33 validators began to repair 500 ms after the same commit, and the view
  failed about 800 ms after its start. Repairs now start at a random time within 4 s.
- **Slow machines.** The supervisor times a signature at launch and stretches the block interval to match. On
  two-core machines that also ran the load generator and lost time to other tenants, this did not help: the median
  p99 of 500 ten-second runs was 3.7 s before and 4.6 s after. It stays because it bounds CPU use on slow cores.
- **A faster backoff**, with an exponent that grew quadratically from the third failed view, landed with that calibration
  and so showed no gain either. It let a long run of hostile leaders stretch their own deadlines: one run with 48% hostile
  turns had a gap of 8.5 s. The backoff is a quarter per view again, from the fourth.

An accident measured the work deadline: a build that sent no announcements had p99 5.2, 5.7 and 1.9 s under the
hostile preset, as a leader that hid certificates kept its view for 4 to 5 s.

## What set the hostile p99 after these steps

A record that arrives just after an epoch's last batch is sealed waits about 70 ms for that epoch to end, 100 to
250 ms for each hostile leader in a row, and 110 to 140 ms for the honest one's first commit. A minute has 40
epochs, so about three of them start with two harmful leaders and one with three. Those few set the p99, which is
why it depends on the seed. The switches for relays, fast skip and the work deadline, the epoch length and the
block interval are compared in `consensus-trade-offs.md`, and `view-change-cost.md` has the later steps.
