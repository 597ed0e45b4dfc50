# The votes' curve without AVX-512

## Problem

A block took 40 to 44 ms on the EPYC and 21 to 27 ms on the Xeon. [Cold memory was the first guess, and was wrong](block-overheads.md#what-failed). A profile on the EPYC showed that **its virtual machine has no AVX-512**, so all earlier tuning had been of code that never ran there.

| One core, `game`, µs per block | Xeon | EPYC |
|---|---|---|
| BN254, with arkworks' tower | 3,750 | 11,800 |
| BLS12-381 | 420 | 1,200 |
| Notifications of the disk, which exit to the hypervisor | 290 | 2,050 |

Its kernel also gave the binary no huge pages.

## What was kept

In µs, from `unit_costs` on the Xeon with the vector code switched off. Rows that are the same operation each include the earlier changes.

| Operation | Change | Before, after |
|---|---|---|
| A signature | Jacobian formulas with half the additions, and one reduction for the two products of `y` | 52.7, 42.3 |
| A vote | The hashed point comes from the leader's hint, which was empty on such a CPU. That saves the root and the Jacobi symbols, and costs the leader 52. | 42.3, 32.6 |
| One certificate; two | Products in `Fq12` as sums of six with one reduction; multiples of up to 10 with one estimated quotient; the vector code's final exponentiation, which has windows; no copy of the generator's lines. Timed together. | 730, 522; 999, 741 |
| The leader's 67 shares | Two roots at a time, since one exponentiation is bound by latency | 544, 406 |

The vector code's times are unchanged. The assembly has a portable counterpart for other CPUs, and property tests compare both with unmodified arkworks.

**Sums of products** were chosen over Karatsuba with lazy reduction by counting. A product of four limbs by four takes about as long as the two additions and three wide subtractions that would replace it. So both cost about the same in `Fq6`, and the sums
need one routine where the other needs wide additions, subtractions and a wide product by the non-residue.

## What failed, or was rejected by its count

| Idea | Result |
|---|---|
| A row's last carry from a zero in memory, which saves one instruction of 16 | No change |
| AVX2 with nine limbs of 29 bits, behind the vector code's interface | Eight products would take about 220 cycles instead of 55. The vector algorithms leave lanes idle and use complete formulas, so a hinted vote would take about 45 µs. |
| The hint's multiples in scalar code | Checking them takes the doublings that they save. A secret linear relation among them takes as many additions as the signature. |
| A hint with the slope of each doubling | An affine doubling is checked with 4 products instead of 6.5, which saves about 5 µs. The 4 KiB cost about 3. |
| Digits that are Eisenstein integers modulo 8 | 38 additions instead of 43, or 3% |
| A witness that replaces the final exponentiation | A third of each check, but the leader would take several milliseconds for each certificate. |

## What stands in the way

The multiplications themselves are now 77% of the example's time. A sum of six takes 59 ns for 116 `mulx`, about 1.5 cycles each, where the carry chains allow 1.1 on this CPU. A vote is about 1,500 products of 20 ns.
Generator lines that are scaled to a constant term of 1 would save about 3% of a check, and a dedicated squaring about 7% of a vote. More needs fewer signatures or checks.

One core of the Xeon with `game` and the vector code off now takes 31.5 ms per block, under `perf`. Its 4.4 ms of signatures are almost all votes. Its 6.8 ms of checks are:

| By cause | ms | By step | Share |
|---|---|---|---|
| The voters' scheduled commits | 2.9 | The final exponentiation | 32% |
| Messages that cause a check | 2.3 | Products with lines | 27% |
| The leader | 0.9 | The keys' lines, in arkworks | 18% |
| The gateway | 0.7 | The loop's squares | 10% |

Own code for the keys' lines would save about 4% of a check, and Karatsuba's method within the sums of six another 4%. With the scaled lines that is 2% of a block, and was not built.
