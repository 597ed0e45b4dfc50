# The votes' curve with AVX2

## Problem

Without AVX-512, BN254 was 16% of a saturated core and a quarter of the validators' time ([the profile](cpu-by-cause.md)). Most of it is on a round's critical path: the voters' signatures, and the leader's
sum and check. [The scalar code](scalar-curve.md) was near the limit of `mulx`, and that entry had rejected AVX2 by a count: nine limbs of 29 bits behind the eight-lane interface would have been no faster.

## Options

Counted in vector instructions for four products with their reduction. A scalar product has about 175 micro-operations.

| Representation | Count | Decision |
|---|---|---|
| Nine integer limbs of 29 bits | 390 | A column holds only six products, and each sum of factors needs a carry first. |
| Five limbs of 52 bits, with FMA and integer sums | 315 | The same, and AVX2 has no arithmetic shift, product or conversion of 64-bit integers for the linear steps. |
| Eleven limbs of 24 bits, one FMA per product | 290 | All on the two FMA pipes, so 145 cycles on Zen instead of 86. |
| **Six signed limbs of 44 bits, all in doubles** | 345 | Chosen. The rounded parts accumulate inside the FMA, and 9 spare bits let sums and small multiples be factors without a carry. |

The layouts are made for four lanes, so none is idle. A vector is an element of `Fq4`, and `Fq12` is three of them. The lines of two pairs share a vector. A third pair, the generator, takes its stored lines, which saves 14% of that check.
A hinted vote has four chains of 32 doublings. The five low limbs of a product are folded with constants, since six dependent steps of Montgomery's method would take 200 cycles.

## Results

In µs, the best of six alternating runs of `unit_costs` on a Zen 4 core whose other thread was mostly busy. The last column is from an earlier pair of runs.

| Operation | Scalar | AVX2 | AVX-512 IFMA |
|---|---|---|---|
| A vote with a hint | 33.8 | 24.9 | 21.5 |
| The leader's 67 shares | 422 | 271 | 169 |
| One certificate | 560 | 362 | 310 |
| Two certificates | 787 | 466 | 421 |

[In a network](cpu-by-cause.md#changes) the gains are smaller, and that of a vote is within the noise. A signature without a hint is unchanged, because its doublings form one chain.

## What failed

- **The first version, in intrinsics, was slower than the scalar code:** 75, 790 and 990 µs for the first three rows. LLVM reordered the 72 products by column, and spilled to an unaligned stack. Five instructions of assembly per product fix the order.
- **The estimate was a factor of 2.5, and the result is 1.4 to 1.7.** It assumed four vector operations per cycle. A product with its moves has 500 instructions and takes about 45 ns, and a fifth of a check of two certificates is still scalar.
- **A square with 21 products instead of 36** saved 6 to 11% of the leader's sum and nothing in a vote. It was dropped.

The row of six products reaches four operations per cycle in the best of 200 short batches, and takes 1.5 to 2 times as long on average, since the core's other thread shares the vector units.
So an idle machine may gain more. No Intel or Zen 3 processor was timed; Skylake has two ports for these operations instead of four.

Digits modulo 4 with two buckets would save a tenth of a vote by count, but only if the two kinds of digit fill their lanes evenly, which needs 8 KiB of waiting points. Not built.
