# The cost of a beacon round's check

## Problem

Each of 100 validators verifies each round. We sampled one core at 4 kHz under `bench --workload game`, and sorted the samples by thread and by symbol.

- A round took 150 ms of the core, nearly all on the idle threads. The kernel's part, for the threads and their page faults, was 3%.
- So the guess that cold caches double a check's cost was wrong. The same pairing takes 0.75 to 0.98 ms in a loop on that machine, whose cores have busy siblings.
- The pairing was about 1.05 ms of a check. Hashing to the curve, the signature's decoding and the two Ed25519 signatures were the rest.
- With 45% of the core idle, a round did not show in the p99. At a block interval of 70 ms, a round that met an epoch's end moved to the voting threads, and so did the
  end of an outage: 1.3 s of CPU time, and a p99 of 1.1 to 1.3 s for 8 s.

## Options

The costs of the options that were not built are operation counts, relative to a whole check.

| Option | Cost | Decision |
|---|---|---|
| The hash and its Miller loop before the round is due | 1, of which 0.8 remains in the window | The signature still needs its own loop and the final exponentiation. |
| The operators publish a blinded signature a period ahead, and the blinding factor when it is due | 1.2, of which 0.3 remains | More CPU time in all, and nothing for a backlog |
| A proof of equal discrete logarithms from each operator | 0.7 | |
| One such proof, made jointly | 0.5 | It is a threshold Schnorr signature with the beacon's key: a second exchange, and a reused nonce reveals a share. Entries without a proof still need the pairing. |
| A witness that replaces the final exponentiation | 0.65 | Computing it costs each operator as much as 20 validators save. |
| Fewer validators check | 0.67 | Each quorum needs an honest checker, so `2f + 1` must check. |
| Voters trust a writer's check | 0 | [Rejected before](beacon-load.md): a false value could be committed. |
| **The pairing with AVX-512 IFMA** | 0.5 | No message, format or rule changes, and `blst` checks its results. Other CPUs gain nothing. |

An earlier estimate of that gain took the code for BN254 and scaled it by the limbs. Two things make this one cheaper. Eight limbs leave 35 spare bits, so Karatsuba's
multiplication needs no reduction of its sums, and a product ends with one addition. The cyclotomic square takes one complex product per lane instead of two.

## Result

| | `blst` | IFMA |
|---|---|---|
| The pairing in a loop, alternately (µs) | 786, 750, 848, 949, 980 | 274, 275, 268, 398, 323 |
| `game` on one core at an interval of 70 ms, side by side: a round's checks (ms) | 147 | 75 |
| The checks in the 4 s after a 30 s outage; those on the voting threads (ms) | 1,050; 440 | 530; 10 |
| The p99 of the two windows of 4 s after it (ms) | 1,117, 1,265 | 350, 462 |

Both runs had one more window above 0.7 s, in which a round met an epoch's end and its checks of certificates.

## Checks that ran twice

A trace showed the idle threads with 13% of a core that had no idle time. Each check is a new thread, which the scheduler starts without any lag, and a check is shorter than a time slice. So `SCHED_IDLE`
hardly delayed it. The thread now yields first, and the voting thread cancels a check that it has made itself.

| `game` without faults on one core, side by side; both sides cancel | Without the yield | With it |
|---|---|---|
| 20,000 records/s at an interval of 60 ms, 72 to 79% busy: p99 of three seeds (ms) | 198, 271, 286 | 199, 166, 285 |
| 30,000 records/s at 35 ms with an outage of 12 s, 91 to 95% busy: p99 of two seeds (ms) | 458, 656 | 306, 512 |
| The idle threads' CPU time in those runs; the voting threads' checks (ms) | 742, 702; 440, 312 | 437, 521; 451, 349 |

So it matters only on a saturated core. In the first row, with one leader throughout, most windows of 2 s have a p99 of 154 to 172 ms with the yield, although two of three have a round.

## What stands in the way

With [learners](learners.md), one leader and an interval of 60 ms, the three windows of 4 s after a 30 s outage had a p99 of 156 to 189 ms in two runs, against 150 to 163 ms in the four before. With the hostile validators of `game` at 65 ms, the 5 s after the outage
had 167 to 717 ms in eight runs, and the worst window was elsewhere in five of them. In two traced runs, the votes of the 3 s with the checks reached their quorum in 18 to 42 ms, against 15 to 40 ms before. The slower run had three failed turns in a row.

A backlog still takes 0.45 ms per round and validator, or 0.5 s after that outage, which is all of a core's idle time for 2 s. The pairing is now only a seventh of that. Hashing, decoding and combining the points take over half, and Ed25519 the rest.
Eight points at a time in vector lanes would save an estimated third, for about 350 lines; that was not built. A CPU without IFMA still takes 1.5 ms for a round.
