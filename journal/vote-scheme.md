# A cheaper vote

## Problem

Each block makes 100 processes with cold caches sign on BLS12-381 and verify the writer's Ed25519 signature. Twice per epoch
and once per beacon round, all of them also run a pairing check, which stalls four cores for 30 ms or more.
`signature-scheme.md` had kept BLS12-381 over a list of Ed25519 votes, but had tried no other curve.

## Unit costs

In µs, the range over three shared AMD EPYC virtual machines with AVX-512, each the best of 9 batches. The machines'
speed drifts by up to 50% within a minute, so compare the low ends. `cargo run --release -p wildgate-bn254 --example
unit_costs` prints this project's rows. Its check includes the sum of 67 keys, which the libraries' checks do not.
The last two figures for `blst` are multiples of one decoding.

| Implementation | Sign | Check one certificate | Two at once | Aggregate 67 shares | Decode 100 keys |
|---|---|---|---|---|---|
| BLS12-381, `blst` | 167-249 | 1,146-1,768 | | 1,000-1,400 | 3,150-4,260 |
| BN254, `halo2curves` with assembly | 183-342 | 971-1,544, without the hash | | | |
| BN254, `ark-bn254` with GLV | 98-130 | 1,173-1,682 | | | |
| BN254, this project, portable | 69-82 | 961-1,283 | 1,352-1,637 | 676-914 | 173-240 |
| The same, with ADX | 47-61 | 629-1,040 | 875-1,289 | 440-632 | 123-170 |
| The same, with AVX-512 IFMA | **22-35** | **271-416** | 338-529 | 130-166 | 112-167 |
| Ed25519, `ed25519-dalek` | 19-30 | 1,348-1,888, as a batch of 67 | | none | |

No library was usable as it is. `mcl_rust` needs cmake and C++. The assembly of `halo2curves` does not check the CPU, and
that of arkworks is selected at compile time. So `wildgate-bn254` keeps the curve and pairing code of arkworks, and replaces:

- **The base field**, with additions that do not branch, and an ADX multiplication that is selected at run time.
- **The scalar multiplication.** The key is split and recoded once. The table of multiples shares one `z`, so it needs no inversion.
- **The hash.** It tries counters with a binary Jacobi symbol. The signer never takes the square root: it multiplies on an
  isomorphic curve, and one exponentiation at the end gives both the root and the inverse. So the leader has nothing to help
  with, and the voter trusts no point.
- **The keys' encoding.** A key has `x` and half of `y`, which fills the 96 bytes of the old format. Decoding is a division, not a square root.
- **Everything costly, on CPUs with IFMA.** The scalar code was bound by its instruction count: about 190 per product, on cores
  whose other thread is busy. One vector product takes about 135 for eight. Signing puts the products of one doubling in the
  lanes, and adds the selected multiples eight at a time. The pairing gives each pair a lane for its lines, and each
  coefficient of `Fq12` a lane in the product.

The vector code is about 750 lines of this project's own arithmetic. Property tests compare it with the portable code, and
that with unmodified arkworks; the history check verifies real chains with Ethereum's pairing contract.

By a count of operations, not a measurement, signing is 254 dependent vector products (about 10 µs), 200 independent ones
and a scalar exponentiation (7 µs), and a check is about 900,000 vector instructions (150 µs) and 80 µs of scalar work.
A constant-step inversion could take about 5 µs off a vote, which is 1% of a block.

## The schemes in a network

One binary selected the scheme from an environment variable, so that nothing else differed. 100 validators on 4 cores ran
the `hostile` preset at 20,000 records/s for 20 s with a fresh seed, at about 17 blocks/s, alternately, three times on each
of three machines. Every run passed.

The Ed25519 scheme is commit `64eed91`, which `474e67d` reverts. Ordinary votes are Ed25519, in a list outside the block's
hash that the leader and the gateway verify as a batch. The two certificates that all validators verify at an epoch's end,
and timeout certificates, are BN254 aggregates. It does not yet drop old lists from the log, so its disk use is an upper
bound, and its stored chain is not aggregated. Dropping them would not spare the writes, since a lock must be durable.

| Scheme | CPU per block (ms), by machine | Median | p99 (ms), by machine | Cores | Disk (MiB) |
|---|---|---|---|---|---|
| BLS12-381 | 68 69 69; 68 72 68; 85 78 80 | 69 | 239 159 205; 236 399 179; 418 207 208 | 1.48-1.84 | 163-166 |
| BN254, ADX | 50 53 54; 53 58 54; 56 57 56 | 54 | 154 304 147; 229 229 154; 180 204 157 | 1.17-1.41 | 161-165 |
| BN254, IFMA | 48 42 46; 46 49 47; 56 46 47 | **47** | 218 146 221; 220 294 152; 246 342 238 | 1.05-1.36 | 163-166 |
| Ed25519, checkpoints with IFMA | 52 49 52; 57 54 52; 63 51 52 | 52 | 180 221 163; 228 183 235; 214 161 227 | 1.17-1.52 | 316-328 |

With cores to spare, the p99 does not rank the schemes: it follows the seed's share of hostile turns, which was 0 to 0.57,
and the IFMA runs drew the highest shares. On one core, where CPU time decides, the same runs gave:

| Scheme | p99 (s), two runs on each machine | Median |
|---|---|---|
| BLS12-381 | 9.3\* 7.6; 8.5 9.1; 13.8\* 10.8\* | 9.2 |
| BN254, ADX | 6.7 2.1; 6.5 3.4; 3.5 6.3 | 4.9 |
| BN254, IFMA | 0.5 2.9; 4.4 3.8; 1.4 2.2 | **2.6** |
| Ed25519, checkpoints with ADX | 9.8 6.3; 9.3\* 3.5; 11.9 8.0\* | 8.6 |
| Ed25519, checkpoints with IFMA | 8.9 5.6\*; 6.0 10.3; 10.5 4.8\* | 7.5 |

The starred runs failed a check of `bench`, whose text was not kept. In nine more runs of the slow schemes, all four failures were
a draw that was still pending when `bench` checked it, which `79c2feb` has since made it wait for, and every record was saved.
All but the fastest run had 14 or more
timeout certificates, and those raise the cost of a block: with that commit's timers, one core is overloaded under any scheme.

## Decision

BN254 is the vote of format version 2. It takes the least CPU, its stored certificates are aggregates, and it scales to 1,000
validators. The Ed25519 scheme signs no faster, and pays for two batch checks and for 4 kB more in each proposal and log.

The price is about 100 bits of security instead of about 120, and signing that is not constant-time. Neither matters while all keys
derive from a seed. Signatures keep their 48 bytes, 15 of them zeros, so that both versions have one layout and one set of types.

## The other levers

The same binary, healthy, with one lever off at a time:

| Variant | CPU per block (ms), by machine | p99 (ms), by machine |
|---|---|---|
| All levers | 43 41 44; 42 40 41; 43 42 43 | 144 145 149; 147 145 146; 151 147 149 |
| Without the writer's MAC | 47 46 50; 50 43 44; 49 50 51 | 147 147 148; 153 146 146; 149 153 154 |
| Without the window for beacon rounds | 41 41 43; 42 40 42; 42 43 42 | 152 171 159; 171 150 173; 192 186 168 |

- **The writer's MAC** saves 3 to 8 ms per block, 5 in the median. It costs the writer 1.6 kB per batch, and each process one
  X25519 operation per peer of the other kind at its start.
- **The window** saves no CPU time, but takes 24 ms off the median p99. A cache alone would have gained nothing, because the leader
  proposed a round as soon as it arrived. So under load a round now reaches the chain up to 0.4 s later, and so do its draws. On
  demand there is no window. The cache is the attestation pool itself, which keeps the result of each signature: a key of the whole
  entry would miss whenever the leader chose another pair of operators. A hostile leader can still propose early, and a
  backlog that a producer submits is still verified inline.
- **One check for two certificates** takes 62 to 66% of the time of two with IFMA. It serves reads, polls, record proofs, catch-up and the audit, and was
  not measured in a network. The proofs of possession of a genesis are likewise one check.

## Wrong guesses

- "The epoch's two checks can be one." They are in consecutive blocks by design: a vote for the child of an epoch's last block
  vouches for the first certificate. The merged path was written for that case, and removed when a test showed two checks per epoch.
- "A product with ADX takes 12 ns." It took about 27, so the first version signed in 58 µs, not 25. That led to the vector code.
- Prepared lines for the generator help only the portable pairing. In the vector code the generator takes a lane that would be idle.
