# Taking pairing checks out of a change of leader

All runs: 100 validators on 4 cores at 20,000 records/s, on ten shared 8-core virtual machines at once, one run each.
Times inside a view come from `WILDGATE_LOG=debug` and are the range of the machines' medians. The p99 varies by a factor
of two between seeds and machines, so those times decided each step. The result is at the end.

## Problem

At `71ea094` the hostile preset had p99 314, 409, 427, 445, 468, 499, 518, 598, 637 and 966 ms. In the timelines, 67
validators needed 43 to 78 ms to enter a view, since each did a pairing check, whereas a plain round took 20 to 30 ms. An
epoch's end had two such waves. An honest leader after a timeout certificate made its third proposal, which follows its
first commit, 85 to 192 ms into its view, and a hostile leader that proposed at all kept its view for 230 to 350 ms.

## Options for the end of an epoch

- **Enter the next epoch on an unverified certificate.** Rejected on paper. Ten validators that vote in the next epoch on a
  forged certificate can never vote in the current one again, timeouts only advance attempts, and the other 57 are no quorum.
- **Let the commit of height `e * epoch_length - beacon_lag` start the epoch**, as it already determines the leaders. Then an
  epoch could start fewer than `beacon_lag` heights after its seed was committed, which the invariant on leaders forbids.
- **Keep the evidence, and stay with the old leader for a few blocks.** Chosen. A validator always has the proof for the view
  that it is in, so nothing can go wrong but time. The time from a turn's second last proposal to the next view fell from
  53-84 ms to 30-52 ms, and the next leader's third proposal from 89-151 ms to 66-118 ms. With three trailing blocks the
  last one usually carried a batch that had waited for the checks, and a hostile successor held it; with four it does not.

## Options for a timeout certificate

- **Defer any certificate once the validator is overdue itself.** The `invalid_signatures` behavior was extended to answer
  each timeout with a forgery. Up to a third of the validators then entered the next view early, found its honest leader
  silent, and suspected it. p99 was 321 to 975 ms, no better than before.
- **Defer only the certificate in the next leader's proposal.** Chosen; the behavior now forges that one. A certificate that a
  relay broadcasts is still verified, so a silent leader still costs a wave. A validator that held a forged certificate at
  first ignored the real one and went back a view, 62 of them in one case; it now verifies a second certificate at once.

The price is a wider bound for recovery from a lost disk, a whole epoch instead of its first attempt, which changes nothing
when leaders are honest.

## What the traces showed next

The first guess was that those two changes would halve the p99. They did not move it. A trace of every input that took over
0.9 ms showed the other sources of waves:

| Finding | Change |
|---|---|
| The new leader answered the last third of the timeouts with its evidence. Their checks starved it until its head start had passed. | No reply in a view's first unit |
| The old leader got one more certificate during the view change. All validators verified it, and refused the new leader's block. | They show it to the leader unverified |
| The new leader verified each equivocator's two votes during its first round, 2.3 ms each | One proof between rounds |
| Every view had an extra unit for the wave | Only after an actual check |
| The old leader broadcast a certificate after the view change | Only a leader takes a certificate from an earlier view |
| The first block had only the first of the resent batches | The leader waits 3 ms for the next one |
| A first block without batches carried a beacon entry | Not under load |

The first four landed together: the third proposal after a timeout certificate came at 69 to 139 ms on eight machines, and at 175 and
199 ms on two. The effects of the last three by themselves are within the noise, and were seen only in single timelines.

- **A phase lock.** A batch that missed its block by a millisecond was proposed in the next one at once, so that the next batch
  missed too, for the rest of the turn. The leader now waits a quarter interval for a fresh batch. Healthy p50 and p99 went
  from 144 and 229 ms (one run) to 118-132 and 176-222 ms on seven machines; three busier ones had more.
- **A slow first leader** kept the doubled unit of a cold start for its whole turn, and was then the only sample for the next
  unit. One seed gave p99 795, 828 and 819 ms over 30 s. The cold unit now expires after five proposals; 60 s of it then gave 470.
- **Censorship** is counted from half a unit into the view, also for proposals before the announcement. A censor's view went from
  152-269 ms to 122-144 ms.
- **A leader that lies to the gateway** delivers no receipts, so the gateway then polls once per block instead of every other one.
- **Calibration** took the median of 15 signatures, and once stretched a normal machine's interval by half. It takes the minimum of 40.

## What failed

- **Priority for the leader**, emulated as root because a second thread could get it without privilege. With the other validators at
  nice 5 or 12, the first proposal came 5 to 20 ms earlier, but the outgoing leader's last rounds took as much longer, and the p99 of
  the same ten seeds did not change. Dropped.
- **Tighter timers alone** made overload worse. With the 4-core interval on 2 cores and 33 hostile validators, four machines gave:

  | Build | p99 (s) |
  |---|---|
  | `71ea094` | 3.3, 5.0, 2.3, 2.4 |
  | No waves, and the slowest tenth of a view's rounds in the unit | 7.4, 6.2, 1.9, 6.9 |
  | The same, and a backoff by the late views among the last 16 | 3.9, 3.9, 0.6, 3.1 |

  Nearly every view failed, but an occasional stable one reset the backoff. The third row is the default.

## Later steps

- **The end of the beacon outage** held most of the worst stalls, above all on 2 cores. Each batch of a backlog carried a beacon entry,
  and the generator read 30 s of pending draws, for which the gateway took 0.3 to 0.5 core more at its high priority. A producer now has
  one entry in flight, a leader adds none while a batch is late, and pages are served at a validator's priority.
- **1.35 units after a view's first two blocks**, since the rate limit does not delay the next one.

  | Build, one seed per machine | 2 cores: p99 (ms) | 4 cores: p99 (ms) |
  |---|---|---|
  | `71ea094` on 2 cores, `b26c51e` on 4 | 5,308, 3,316, 2,828 | 336, 1,119, 330 |
  | With the first step | 2,206, 2,107, 2,351 | 401, 414, 286 |
  | With both | 1,312, 587, 1,589 | 405, 397, 292 |

- **Polls** cost the validators 400 ms of CPU time in a stall of 2 to 4 s on 2 cores. They now widen half as fast; not measured by itself.
- **A leader that resigned before its first block gets no votes**, which were most of a `timeout_flood` leader's cost. Six runs before gave
  633 to 1,634 ms and six after 164 to 1,799 ms, on other machines. In the simulator it slows a bare quorum with jitter by up to a fifth.
- **Distrusting only the forger** of a timeout certificate let each of 33 forgers mislead the validators anew: 623, 863, 1,512, 1,613, 1,759
  and 2,531 ms. A failed check now suspends all deferral for a minute: 442 to 827 ms in eleven runs, 1,111 and 2,859 ms in two, and 1.7 and 1.8 s
  on two machines that also ran the simulator. Before the
  behavior forged timeout certificates it had 704 to 970 ms.

## Result

`71ea094` and `ac7f6ff` alternately, three times, on a 32-core machine with no other work. Each run had three hostile networks and a
healthy one on separate cores. The later build faces the stronger `invalid_signatures`.

| | Hostile p99 (ms) | Healthy p99 (ms) | Hostile launch (s) | CPU per healthy block (ms) |
|---|---|---|---|---|
| Before | 295, 328, 351, 361, 362, 389, 421, 443, 499 | 209, 213, 216 | 1.3-2.2 | 70-75 |
| After | 276, 280, 282, 303, 332, 337, 371, 422, 433 | 181, 182, 186 | 1.0-1.3 | 72-74 |

On such a quiet machine the hostile gain, 30 ms in the median, is inside the spread of the seeds, and the healthy one is not. On the shared
machines the median went from 484 ms in ten runs to 317 ms in fourteen, but they were not alternated.

## What is left

A view change is now bound by plain rounds: 100 processes that each sign, sync and send. A stalling leader costs about 100 ms, one that
proposes and then stalls 150 to 220 ms, and one that forges certificates up to 400 ms. Four harmful leaders in a row, or a machine whose
host takes a tenth of its time, still exceed 500 ms. On machines that lost 25 to 45% of their time the p99 was 1.5 to 2.9 s.

## Networks side by side

Each network chose its block interval for all the cores that it could see: 30 ms on 32 cores, where eight of them had a p99 of 2.7 to
3.8 s. The budget is now capped at that of 4 cores per 100 validators. Alternately with `71ea094`, three times, eight networks went from 1.3-3.4 s
to 202-530 ms, with one of 24 at 1,818 ms for an unknown reason; the changes above are included. A lone network on a large machine pays for that with the
latency of a 62 ms interval, and `[tuning] block_interval` gets the shorter one back.
