# Attacking the liveness rules

## Problem

The simulator's tests passed while a hidden block stopped commits for good, leaders captured the schedule, and one peer
could cause a pairing check per message. Its `live` invariant needed one receipt in 60 s after all faults had ended,
and no behavior chose its recipients or its timing from the schedule.

## Options

| Option | Result |
|---|---|
| Scripts that stop the hostile replicas and sign with all their keys | The first reproductions. They run only in the simulator, and repeat the leader's logic. |
| Behaviors around each hostile replica, with messages between colluders | Chosen. The same code runs on real processes, and a test is a few lines. |
| A stateful fuzzer that sees all traffic | Kept beside them, for safety. It forms every certificate that the signed votes allow, which no single process can. |

`hide_block` needs no new message type: colluders share the branch as a `SyncResponse` whose last block is the child of
the certified one. `grind_schedule` evaluates each choice on a clone of the production ledger, so it needs no change
when the rule for the beacon state changes.

## Results

Simulator without a CPU model, 100 validators, seeds 1 and 2. "Before" is the replica of 0.1.0, with the simulator's
earlier model of the producer; "after" is the rebuilt replica with the real producer.

| Attack | Before | After |
|---|---|---|
| `hide_block`, 33 hostile: longest stall | 18 s of a 30 s run | 0.9 s |
| The same, 10 hostile | 17 s | 0.3 s |
| The same, 1 hostile | 3 and 21 s | 0.2 s |
| `flood_certificates`, 33 hostile: pairing checks per second, 204 without it | 1,229 | 238 |
| 2,000 copies of one valid proposal: pairing checks | 2,000 | under 50 |
| No quorum: messages per second | 9,718 | at most 1,000 |
| `grind_schedule`, 33 hostile, genesis 5 minutes in the past | Mean latency 204, 395, 854 ms in successive 30 s | p99 214 ms in each |

While the beacon state followed `proposer_time_ms`, 10 grinders of 31 led 200 of 200 epochs after an hour of downtime.
Without downtime, and with a beacon period of 1 s, 58 to 72% of their turns had a hostile successor; chance gives 32%.
With the time from the writers, the same two runs give 91 of 242 epochs (38%) and 44 of 96 successors (46%), one seed each.

The longest gap between receipts on real processes, at 2,000 records/s on a shared 32-core machine:

| Behavior | Before, 10 of 31 | After, 33 of 100, load average 70 | Again, load average 45 |
|---|---|---|---|
| `hide_block` | 10.3 s | 1.4 s | 0.49 s |
| `grind_schedule` | 0.07 s | 2.5 s | 0.18 s |
| `flood_certificates` | 0.08 s | 0.56 s | |

The fuzzer passed 4,000 seeds on the rebuilt replica. They certified 519,317 commit proofs, 2,926 blocks on a forged
certificate, and 16,391 batches and 5,625 beacon entries of hostile leaders. With `f + 1` hostile validators it fails.

## Adapting to the rebuilt replica

These attempts came from reading the replica's source.

| Attempt | Outcome |
|---|---|
| Lock one honest voter on the hidden block, and withhold all hostile votes | No lasting stall: the refusal carries the blocks. |
| Reveal the hidden certificates one at a time, with and without their blocks | No lasting stall. It is the costliest of the three: on the 4-core model its p99 is 428 to 651 ms, against 206 to 260 ms for `stall_leader`. |
| Give restarting validators the hidden certificate as a status | They vote again. |
| Answer each new leader's first proposal with a forged `DeferredCertificate` for that block | It worked. An honest voter may pass on an invalid one, so it had no penalty: 33 checks in a turn's first rounds, and 3 view changes in 48 turns on the 4-core model. `bounded_work` now has a test for it. |
| Delay all of 4 validators by 5 s | It worked: 221 s to the first receipt, and 297 s after a first change to the backoff, which still grew by quarters through 33 attempts. `delays` has the test. |

## A second reader, after the timers and the beacon's time had changed

This reader wrote neither the replica nor the adversary. No attempt broke safety. Times are for 100 validators on the
4-core model, one seed each.

| Attempt | Outcome | Fix |
|---|---|---|
| With rounds on demand, one leader proposes a whole epoch at once, each block on a forged certificate | It worked: no receipt for 3.4 s. The limit on bursts was off in that mode, so every voter deferred 57 certificates and later checked them all. | One limit in both modes, counted from the last verified certificate: 0.3 s. A limit of 15 blocks on demand, to spare draws a check, still gave 1.04 s. |
| The same at the block rate, on an idle network | The next write waits 0.65 s. | None; it is a stated limit. |
| Hold a stopped writer's header, and commit it much later | It worked, on the ledger: the chain's clock went back, so heights showed `missing` under a healthy beacon, or an old round during a stall. Each held header was one more choice of a schedule. | A header lowers the clock only if its writer had verified the height that set it. |
| After downtime, put an old round in every block | It worked. The checks raised the measured vote delay, and with it the leader's own deadlines: p99 324 ms, against 178 ms without old rounds. | Such blocks give no sample: 219 ms. A leader that forces a certificate check per block still raises the delay; that was not measured. |
| Make the last timeout or vote of a quorum invalid, while other shares are in reserve | It worked. No timer followed the search, so the collector waited for an unrelated input. | The search sets the timer. |
| Never serve a hidden block | No lasting stall: 0.3 s at 31 validators. | |
| 1,008,000 random seeds | 5 stalled for good. In the one that was traced to its cause, more than `f` peers had shown a certificate and then lost it in a power loss. A restarted validator waited for that block and never voted, and another had lost its disk. | A sync response replaces its sender's claim. Seeds 0 to 999,999 then passed. |

Draws were attacked only by reading: a leader can delay a draw until it is `late`, but no way was found to clear that flag or to
change an outcome.

The mutant `lock-on-hidden-block` passed every test of `hide_block`, with stalls of at most 1.6 s: a validator that lacks the
block of its highest certificate asks all peers for it, which is a second defense. A test of one leader catches the mutant now.

### Each timing rule by itself

One build had a switch for each of 92 rules. With the new tests, each switch fails one. Two earlier tests passed without
their rules: that of a dead producer's batch, and that of the limit on fast skips.

A test shows that a rule acts, not that it pays. So each switch also ran `--load hostile`: 6 seeds on 4 cores, and for 31
rules 10 seeds on 2 cores beside 2 busy loops. The table has median p99 latencies. Rules that barely act moved them by 15 and 250 ms.

| Without | 4 cores, ms | Overloaded, ms |
|---|---|---|
| (All rules) | 147 | 1,402 |
| Groups of relays | 594 | |
| The leader's pace | 270 | |
| The end of trailing blocks once the next leader acts | 245 | |
| The leader's wait for a batch | 214 | |
| The age in an announcement | 200 | |
| The leader's burst after a pause | 170 | |
| The deadline for the first proposal | 166 | |
| The block interval from the vote delay | 136, and p50 64 instead of 93 | 5,077 |
| The grace period for a late timer | 146 | 1,699 |
| The short pause between groups of relays | 131 | 1,189 |

All other rules were within that noise, and most of them address faults that this load lacks. These exist only for latency and showed
no gain in either setting: the standby leader, the waits before a view's first proposal, the allowance at a view's start, the
discarding of timeouts, the unpaced last block and the early evidence at an epoch's end. They were kept, since a model with so few seeds cannot resolve
a tenth of the p99.

## Wrong guesses

- Holding the replica's proposals, as `slow_leader` does, did not stretch the old timers. A held block lacks the batches
  that arrive meanwhile, so the work deadline forced short gaps. `grind_schedule` adds those batches when it releases
  the block.
- A hostile replica's deadline is not the voters'. It counts from the held proposal and is a block ahead, so slow
  leaders lost their turns on the third or fourth block. They now release three blocks at once, and subtract the offset.
- The first test of repeated messages passed on the faulty replica, because it replayed no costly message: the flooders
  had not yet seen an honest leader. It now waits for one, and a second test requires each kind of message.
- 3 grinders of 100 did not keep the schedule in these runs, though a script with all their keys had. They were deposed
  before the deciding block, and that was not measured again after the deadlines were corrected.
