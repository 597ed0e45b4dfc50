# The cost of a certificate

## Problem

The design expected about 100 ms of CPU per block for 100 validators, nearly all of it one pairing check each.
The first build (commit `54bbb00`) took 266 to 446 ms per block and 3.3 to 3.6 of its 4 cores. A
profile put about 60% in BLS field arithmetic. Two things were wrong with the estimate. The shared virtual cores
took 1,000 to 1,850 µs for a check that takes 1,026 µs on an idle core. And the resulting view changes added two
more checks each (see `pacemaker-timers.md`).

## Unit costs

One run of a microbenchmark on a shared Zen 5 core, best of 7 batches, in µs. Compare the rows with each other
only; a second run was 0 to 35% slower.

| Operation | Signature in G1 | Signature in G2 | Ed25519 list | MuSig2 (secp256k1) |
|---|---|---|---|---|
| Sign | 203 | 485 | 20 | 150, with its nonce and session |
| Verify 67 signers | 1,524 | 1,190 | 1,047 (batch) | 46, plus 2,359 for each new signer set |
| Leader's aggregation | 1,252 | 1,916 | none, but 67 single checks | 695 for the nonces |
| Certificate bytes | 61 | 109 | 4,301 | 77 |

The 1,524 is noisy: the second run gave 1,446 for G1 and 1,602 for G2.

| Part of a G1 check | µs |
|---|---|
| Sum of 67 keys, one by one / in bulk | 126 / 66 |
| Decompression and subgroup check | 67 |
| Hash to the curve | 59 |
| Two Miller loops, separate / sharing their squarings | 527 / 428 |
| One loop with precomputed lines, and the precomputation | 186 and 72 |
| Final exponentiation | 364 |

## Options

- **Signatures in G2, or a list of Ed25519 votes.** Both were first rejected on these unit costs, and later built
  and run in a network (`signature-scheme.md`). G2 takes 47% more CPU per block. The list takes 16% more with a
  check per block, against what the table suggests; with deferral it takes 15 to 20% less, for twice the disk.
- **A cheaper check** (commit `15ee14b`): one shared Miller loop (−99 µs), the absent keys subtracted in bulk
  from their total (−60 µs or more), and the hash kept from the validator's own vote (−59 µs). Kept. Precomputed
  lines gave nothing: the aggregate key changes with each block, and 264 + 186 is more than the shared loop's 428.
- **MuSig2 as a fast path, with BLS as the fallback.** About 195 µs per validator and block. But the signer set is
  fixed before the round, so each hostile signer can spoil one, and a hostile leader can always choose the
  fallback. The deadlines, which set the hostile p99, would still have to allow for BLS rounds. Measured as a
  microbenchmark and not built.
- **MAC vectors in votes.** A validator would know that a quorum voted but could not prove it, so a hostile leader
  could leave it with a lock that no new leader can satisfy. Rejected on paper.
- **Deferred verification** (commit `8b2e616`). No check per block, and nothing that a hostile voter can spoil.
  Kept; `[tuning] defer_verification = false` restores a check per block.

## What deferral gained and cost

On the same three 8-core machines, healthy, with the network on 4 cores: 304 ms per block at `54bbb00`, 98 ms
with the cheaper check and deferral together, 79 to 89 ms once spurious view changes stopped, and 72 to 75 ms on
a quieter machine after announcements were limited to late batches (by itself 88.7, 90.6 and 99.4 against 78.1,
80.4 and 85.3, alternately). `docs/performance.md` compares the switch by itself.

Deferral first made the hostile p99 worse, 4.1 s against 2.5 s, because the shorter block interval shortened
every timer while a view change still cost two checks. Deferring across views removed one of them.

The price is in the format's meaning. One certificate no longer proves a commit: the child's voters are locked
only if the certificate inside the child is valid, so a proof has two. A hostile leader can also get a block
with a forged parent certificate committed as an ancestor. Making a lock depend on every earlier certificate of
its view would prevent that, but each record proof would then carry the whole view.

Validators no longer know of a commit when it happens, so the producer's acknowledgement ends the work deadline.
An audit of a stopped network at first found no commit in any validator's log, and now derives the proof from
the uncommitted blocks.

## What is left

Two checks per epoch, one per view change and one per beacon round, each 30 to 60 ms for the whole machine.
`view-change-cost.md` takes the first two kinds out of the change of leader.
