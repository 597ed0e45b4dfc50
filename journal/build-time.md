# The build from source, and the packages

## Problem

Compiling was the only way to get Wildgate, and the longest wait of a CI job. The goal was half the CPU time of 0.1.0's
`cargo build --release`, with fat LTO kept for the packages. **It was missed.**

All figures are CPU seconds (user and system) of clean builds on a 32-core machine with a load average of 35 to 80, where one
build varies by about 15%. The workspace kept growing while they were taken.

## Where the time goes

0.1.0 took 971 and 851 s. In the second run: the fat LTO link 201, `aws-lc-sys` 77, `wildgate-testnet` 50, `zstd-sys` 38. The rest
is flat: about 280 crates, none above 21 s.

## Options

The last four rows are one commit with all the smaller changes below. Run time is relative to fat LTO: four runs of all four
binaries at once, 31 validators at 20,000 records/s, CPU time per block.

| Profile, one codegen unit | Build | Validator | Gateway |
|---|---|---|---|
| No LTO and no other change, on earlier and smaller code | 724 | | |
| Fat LTO | 855, of which 251 are one serial step | | |
| Thin LTO | 883 | -6 to +3% | +2 to +9% |
| **No LTO** | 702 | -7 to +5% | +6 to +11% |
| No LTO, `opt-level = "s"` | 537 | +15 to +56% | +41 to +56% |

Thin LTO costs as much as fat and is slower, so it has no use here. Even `"s"` misses the goal, at a price that the latency goal
cannot pay. The release profile therefore has no LTO, and `dist` has fat LTO.

By the time that this was done, the source had grown by about half, and a second curve had come in. Both builds at once, 4 jobs each:

| `cargo build --release` | CPU | Wall, on overloaded cores | Longest unit |
|---|---|---|---|
| 0.1.0 | 866 | 502 | 197 |
| With this profile | 847 | 418 | 86 |

So the changes only paid for the growth. The expectation that wall time would halve was wrong too: with one codegen unit the large crates
(`gateway` 34 s, `audit` 31, `bench` 38, then the binary) form a serial chain. A CI job avoids the wait by installing a package.

An incremental build with many codegen units is not the same thing: it cost validators 12%.

| Smaller change | Saves |
|---|---|
| `opt-level = 0` for crates that no record or block passes through | About 70% of each, such as 17 to 6 s for `wildgate-control` and 13 to 3 s for `utoipa` |
| `aws-lc-sys` at `opt-level = 0`; its X25519 is assembly | 52 to about 39 s. The rest is starting the compiler 400 times. |
| zstd without the search strategies of its higher levels (`.cargo/config.toml`) | 35 to 23 s |
| `idna_adapter` held at 1.0.0 in `Cargo.lock`, which drops most of ICU. A URL's host must then be ASCII. | About 8 s |
| `procfs` 0.18, which drops a second `rustix` | 9 s |

`aws-lc-sys` stays. It costs about 42 s once and saves 0.9 core-seconds at each launch of 100 validators
([launch time](launch-time.md)), a quarter of the launch goal.

Wrong guesses and dead ends:

- `opt-level = 1` or `2` was expected to be much cheaper than 3. Level 1 saves about a fifth and level 2 nothing measurable; only 0 counts.
- The `wildgate` crate is the largest unit (69 s), because an `async fn` is compiled in the crate that polls it, so it holds the
  nodes' main loops. Lowering its level would slow them, and with LTO it would lower the level of the whole link. A crate that only boxed those
  futures let the command line drop to level 1; it is part of the four rows above, and saved about 5%. It was not kept, because
  anyone who then turned LTO on by environment would silently get a slow binary.

## Wall time on many cores

The figures above are CPU time. On 32 cores, 0.4.0 took 279 s, of which the last 154 s were the binary's crate on one thread. The boxed futures were
therefore right after all: they save no CPU time, but move each role into its own crate, where they compile in parallel. The boxing function must not be inlined.
The twelve large crates at the end of the graph also got 16 codegen units, with LTO between the units of one crate.

| Clean `cargo build --release` | Wall (s) | The binary's crate (s) |
|---|---|---|
| 0.4.0 | 279 | 154 |
| With both changes | 117 | 27 |

Each is one build beside other builds, and the first had more of them, so the ratio of 42% is approximate. The two changes were not timed separately.

The goal was 60% of 0.4.0's wall time, and **it is met, at 48%**. These are one clean build each on an otherwise idle 32-core machine, with the crates already downloaded:

| Clean `cargo build --release` | Wall (s) | User CPU (s) | System CPU (s) |
|---|---|---|---|
| 0.4.0 | 233 | 951 | 94 |
| `e6189c2` | 111 | 995 | 203 |

The total CPU time rose by 15%, so a machine with few cores may wait longer than before; that was not measured. Under `hostile`, these two binaries took
36.8, 38.3 and 41.9 ms (0.4.0) and 36.0, 38.1 and 38.1 ms of CPU time per block.

The remaining chain is `syn`, `ark-ff`, `wildgate-types`, `wildgate-findings`, `wildgate-node`, `wildgate-supervisor` and the binary.

More codegen units were expected to cost run time, as they had without LTO. They did not. In five runs of both binaries at once on 4 cores, with 31 validators
at 10,000 records/s, the CPU time per block changed by -0.6 to +0.4%, and the gateway's by -2.4 to +0.6%.

## A static binary

| Option | Assessment |
|---|---|
| musl | Not built. Its allocator is slow and lacks `malloc_trim`, on which the memory figure depends ([allocator](allocator.md)). |
| glibc 2.28 through zig | Not built. It is a 440 MB tool, and the image would need a base system. |
| **Static glibc** | No further tool, the same allocator, and an image with one file. |

Static glibc had two traps. `getrandom` finds its function with `dlsym`, failed, and fell back to `/dev/urandom`; the image's test, whose root has no
such file, found that. `scripts/package` now selects the system call. And glibc loads the host's resolver modules, built for another
version, so the static binary restricts lookups to files and DNS.

esbuild's layout, a package with one optional dependency per platform, would make npm ask a registry for names that this project does
not own. So each npm file holds its own binary, and the image's name starts with `localhost/`.
