# One queue for all tests

## Problem

CI took 26 to 48 minutes on 32 cores, and two of seven submissions were refused. `scripts/test` compiled the workspace three times and
then ran four test phases in sequence. Within a phase, tests shared all cores without weights. No test set a seed, and a failed Rust test
deleted its nodes' logs. The goal was 15 minutes.

The first guess was that the tests need most of the machine. Measuring each test, detached processes included, showed otherwise:

| Suite | Sum of durations (s) | CPU time (s) |
|---|---|---|
| All jobs of over 0.5 s | 14,900 | 5,400 |
| Rust tests with processes | 1,020 | 330 |
| The examples | 1,140 | 380 |
| The history check | 240 | 320 |

The tests need under 3 minutes of 32 cores. The rest was waiting: for timers, with too few tests at once, and for the end of each phase.
All figures here come from 4 cores of a machine with a load average of 70 to 130, so the durations are upper bounds.

## Options

| Option | Assessment |
|---|---|
| cargo-nextest for Rust, and pytest-xdist beside it | Two or three schedulers would each assume the whole machine, or get a fixed part of it. xdist has no weights, and neither pins a test to cores. |
| Every test as a pytest item | One queue, but still no weights. |
| A whole core for each test | The queue takes 675 s, against 475 s. Most tests use a tenth of a core. |
| CPU-bound tests at idle priority on all cores | Not built. Validators have threads of that priority themselves. |
| **A runner with weights in groups of 4 cores** | About 700 lines. Each test is still run by libtest, pytest or Node.js. |

A job is pinned to a group, not to single cores, so that a launch can use 4 cores for a moment. Four cores are also the machine of the
product's goals. Each job has its own session, which the kernel's autogroups turn into an equal share of its group.

The weight is the measured mean CPU use times a factor. These are simulated runs of the queue on the measured times, on 32 cores:

| Factor | Least weight | Queue (s) | Lower bound (s) |
|---|---|---|---|
| 2 | 0.25 | 347 | 331 |
| **3** | **0.5** | **475** | 460 |
| 4 | 0.5 | 550 | 529 |
| 4 | 1 | 675 | 648 |

The chosen row leaves about 7 minutes of the goal for the builds. It is cautious: with a fixed weight of 0.375, 747 regression tests ran on 4 cores
in 21 minutes, and none failed an assertion. Jobs that need a whole group were expected to pile up at the end, so the first order favored heavy jobs.
That gained 2 s, and was removed.

## The builds

| Change | Effect |
|---|---|
| The packages reuse the optimized build | One workspace build less, about 1,200 s of CPU time |
| cargo-about at `opt-level = 1` | It was unoptimized, to be ready sooner, and packaging then took 1,790 s of CPU time, most of it in the scan of the licenses. The scan now takes 290 s, and the tool's build 350 s. |
| Release 0.2.0 unoptimized | 430 s of CPU time instead of about 900. It is cached by commit in `target/`. |
| Clippy compiles macros and C without optimization | All Rust checks take 440 s of CPU time. |
| No incremental state and no line tables in `.ci/run` | `target/debug` had 7 GB of incremental state. |
| Bytecode caches, and only two pytest plugins | A pytest process starts in 0.6 s of CPU time instead of 1.3 s. |

Testing the packaged binary itself was the plan, and is impossible: it is static, and the tests of clocks and sandboxes use `LD_PRELOAD`. The flag for
static linking turned out to matter only in the binary's own crate, so the two binaries share all others.

The Rust tests with processes used to run the `dev` binary, which checks for overflows. They now run the optimized one, unless
`--binary target/debug/wildgate` is given. The simulator and the unit tests keep those checks.

## Seeds

Networks are started by two harnesses, three SDKs and shell scripts, and `--seed` is an error when it differs on a resume. So the product got one variable,
`WILDGATE_DEFAULT_SEED`, which replaces only the random default. Two networks of one test would then have the same keys, so the harnesses count up from it.

## Sleeps and clocks

A sleep was replaced where a node reports the awaited state, such as a height, an exit or the end of a fault. Most of the remaining ones are the
workload: how long a fault lasts, or how long something must not happen.

The slowest tests wait out timeouts of 120 s or faults of 150 s. They keep the real clock. In the queue such a test costs half of a core and is not on the
critical path, and several depend on TCP's timers in the kernel, which no library can shift.

One test asserted a throughput, the 5,000 records/s of a gateway that drains a backlog. Its exact form is now a benchmark. In CI the same workload
has 200 s more to reach that mean rate, which [the defect](bugs/backlog-never-drains-slow-uplink.md), at 3,500 records/s, does not.

A remote slow reader's expected failure passed for the second time, beside ten other tests. The cause was not found. It is now marked as intermittent.

## What the first runs found

The queue ran beside a redesign of the findings, at two to three times its normal load.

| Failure | Cause |
|---|---|
| A restored backup got a file of the removed network | A race in the product: the supervisor created the trace's file by its path. |
| A late bet was only suspected, once in each of two tests | Presumably a gateway that waited for a core, which it takes for a suspension. Those tests now have a weight of 2. |
| A test under gVisor did not find its scenario | gVisor has its own `/dev/shm`, so that test needs a disk. |
| Three tests with a new barrier | The barrier read a field that the status does not have. |

## Full runs

In clean clones on 32 cores, with other work on the machine. Release 0.4.0 took 1,567 s alone.

| Commit | Builds | Queue | Total | Failures |
|---|---|---|---|---|
| `c0e610f` | 481 s | 579 s | 1,060 s | Two tests expected an outdated message. |
| `4863034` | 327 s | 625 s | 952 s | [A race in the report](bugs/report-omits-quick-restart.md), which is a product bug. |

The simulation of the queue had given 475 s.
