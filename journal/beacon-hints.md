# Hints for the beacon's checks

## Problem

Without AVX-512, `game` on one core had its worst seconds in each round's check window and after the beacon's outage. We sampled the core at 1 kHz, by thread and by second. The core had 10 to 20% of idle time during the outage.
A round took 130 to 150 ms within one second, which is more than that. A quorum's votes then took 70 to 150 ms instead of 28, since a late block causes probes and a fallback to the learners, which make the next one late.

[An earlier comparison](beacon-check-cost.md#options) had rejected a witness for the final exponentiation, because computing it would cost each operator as much as 20 validators save. That was the cost of a root in the whole field.

## The witness

The verifier can afford the easy part of the final exponentiation, as one product and a test for the subfield. So the root is needed only in the cyclotomic subgroup, of order `h = (p^4 - p^2 + 1) / r` beyond the pairing's group.
There `p - x` is invertible, the squares are cheap, and the exponent has four digits in base `p`. The root takes 381 squares and products, and an operator's whole hint costs as much as five validators save.

No hint can change a result. `c^(p - x)` is an `r`-th power for every `c` but 0, so a false witness leaves the final exponentiation's result as it is, and the verifier then computes that. A false hint costs 5% more than none.

A hint also has each signature divided by the effective cofactor. The product with that cofactor is in the subgroup, which replaces a square root and a subgroup check by 64 doublings.

## Results

In µs, without Ed25519, on a quiet core:

| | No hint | The witness | And the quotients | Computing the hint |
|---|---|---|---|---|
| One round | 814 | 461 | 435 | 1,787 |
| One round, with AVX-512 | 502 | 309 | 280 | 1,627 |
| 11 rounds | 2,743 | 2,407 | 1,996 | 4,598 |
| 11 rounds, with AVX-512 | 2,455 | 2,259 | 1,873 | 4,569 |

The simulator's costs without a hint are unchanged. Those with one have the ratios of the rows with AVX-512, which are the smaller gains.

## Not built

The gains are operation counts, of a further round's 240 µs or a single round's 515.

| Option | Why not |
|---|---|
| One batch check of the Ed25519 signatures, with hints that prove each `R` free of torsion | It saves a fifth of a backlog, and nothing for a round. An error would let voters accept an entry that an audit refuses. |
| Hints for the hash's square roots, and one isogeny and cofactor for a list | A quarter of a backlog, but `blst` exposes neither step. |
| Private coefficients of 64 bits | They save as much as the witness for 11 rounds, and exclude it. |
| The Miller loop as a polynomial identity at a random point | Half of a round, for a hint of 20 kB that takes about 10 ms to compute. |
| Learners skip the check | 30%, but a learner verifies a bundle's blocks by the voters' code, and may vote for their child on a deferred certificate. |
