# Tests that fail by chance

## Problem

Three tests with real processes failed about once in tens to hundreds of runs. One of them failed a CI run, whose output no longer had its message.

## Methods

The first guess was that the tests assume a fast machine. That was mostly wrong: the causes were races in the product, with windows of
microseconds. Each method below ran the `network` target on 24 shared cores, at a load average of 100 to 500. The delays were injected with `LD_PRELOAD`.

| Method | Runs | Failed tests |
|---|---|---|
| All fsyncs stall together, for up to 2.5 or 4.4 s | 5 | None |
| 6% of the fsyncs take up to 1.5 s | 2 | None |
| 72 busy loops in the tests' session, or the test process stopped at random | 3 | None |
| 12% of the tests' `connect` calls take up to 2.2 s | 2 | A wrong test, and one whose clients shared the blocked thread |
| The beacon's outage test alone, 30 at a time | 300 | 1, a race |
| **2% of the product's writes are delayed by up to 30 ms, before or after the call** | The first 6 | 5 different ones, of 3 defects |

A short delay beside a write stands for the preemption that the woken reader causes. It shows what a process does after it has told another.

## Wrong tests

| Test | Assumption |
|---|---|
| A corrupt log is detected | The middle of the log is before the last fsynced write. A lagging validator had put over half of its log in that one. |
| A correct app gets no finding | A wiped gateway is ready within 8 attempts. The test ignored `Retry-After`, so the finding was right. |
| No shard is repaired from a crashed gateway | No validator had lagged, and repaired some, before the crash. |
| A write is held | The request arrives before its client's timeout. |
| The roulette example passes within 5 s per test | The [one Node.js thread](bugs/roulette-tests-time-out-beside-other-jobs.md) of its 24 concurrent tests gets most of a core. Its network has only 7 validators. |
| A draw is not late | A commit takes less than 1.5 s. This one was found by reading, and failed in no run. |
| Tests that stop a process | SIGSTOP takes effect before `kill` returns. At a load average of 95, a gateway answered 23 of 200 requests that were sent after it. The harnesses now wait for the stop. |
| A waiting receipt of a lost machine | Listing a machine's processes takes under 0.7 s. It failed once in 15 runs, and always with a scan of 0.8 s. The test now lists them first. |
| Many withheld rounds | 100 validators commit 2,200 blocks with draws in 400 s. At a load average of 150 to 300 that took 217 to 374 s, and on tmpfs up to 311 s. It failed in no run. The set-up now requires 100 blocks in each 100 s. |

## Causes in the product

| Symptom | Cause | Change |
|---|---|---|
| A refusal after a fault had ended by its count | Each gateway counted by itself. The test was first taken for wrong. | They [share the count](bugs/fault-count-exceeded-on-two-gateways.md). |
| 503 for the newest height | The certificate is in the child block or in the latest proof. A commit between the two reads made both miss. | The child is read again. |
| No finding right after a read from a validator | The supervisor asks only the nodes that have reported a read, and the report left after the response. | The report leaves first: 65 of 300 misses became 0 of 1,800. Asking all nodes would cost 100 requests for each failed test. |
| No cause at the limit on processes | A thread that flushes files panicked, while the main thread went on logging or removed the log. | It returns an error. |
| An audit without the last receipt | The leader sends a commit proof before its next fsync writes it, and the gateway writes every 250 ms. | The audit waits for the gateways' height. Writing first would add a system call to each receipt's path. |
| An export without the last receipt, after `down` | The same, and the stop killed both. | A gateway gets SIGTERM, and writes its log. |
| A process outlived a killed `run`, once | Presumably the kill came between the start of the command and its registration. | The child registers itself before `exec`. |
| One retry storm found twice | A connection was identified by its task, which changes when it moves to another thread. | It is identified by its index. |
| No `abandoned_write` after `final=true` | An inquiry's latency counted as the attempt's age. | The supervisor [keeps a bound](bugs/slow-inquiry-hides-abandoned-write-after-final-query.md) of the exit's time. |

## A slower and noisier machine

CI then failed twice on a virtual machine without AVX-512, whose host withholds CPU time in bursts. Both set-ups were wrong.

| Test | Assumption | Change |
|---|---|---|
| Faulty leaders after a partition | A poll every 100 ms sees each leader. A view without a backoff lasts 50 ms, in a rotation of 7 s. | It polls every 5 ms. |
| Shards repaired from a gateway | The gateway redials a wiped validator before that has repaired a short log from its peers. It did not in 9 of 28 wipes. | The validator is partitioned from its peers for 1 s first: 0 of 42. The partition now lasts until its log shows the gateway's connection. |

### Search for the next ones

The jobs ran on 12 cores with `--seed 1`, mostly at 1.5 to 2.5 times the queue's density. *Bursts* are real-time busy loops of 20 to 200 ms, for 10 to 25% of the time.
*Stalls* are sleeps of 2 to 200 ms that `LD_PRELOAD` puts before or after a thread's `write`, `send`, `recv`, `connect`, `accept` or `rename`.

| Condition | Runs of jobs | Different tests that failed |
|---|---|---|
| Regressions beside a clean build, at a load average of 200 | 807 | 0 |
| Bursts | 3,060 | 1 |
| Stalls, at most an eighth of a thread's time, mostly with bursts | 2,320 | 3 |
| Stalls, at most a third of a thread's time, mostly with bursts | 2,230 | 7 |
| A quarter of the product's processes stalled for half of their time, with bursts | 915 | 2 |
| All jobs, in six groups of 2 cores, partly beside the runs above | 2,770 | 2, of which one fails in every run |
| The jobs with the most CPU time, with the AVX-512 code turned off | 81 | 0 |
| All jobs but those of the packages, with that code turned off, after the changes below | 2,769 | 2: the memory of abandoned parses, below. Under gVisor, a validator gets SIGSEGV at its start if `GLIBC_TUNABLES` masks AVX-512. The test passes without that variable. |

Load alone found almost nothing, which was the wrong first guess again: the kernel moves a thread away from a busy core, while a host stops it where it is. The stalls cost no CPU time.
Stalling whole processes found less than stalling every thread a little.

| Symptom | Cause | Change |
|---|---|---|
| The tutorial's `explore` reported another fault | **Product.** Of equally simple schedules, the one whose run ended first was reported. | The order of the search decides. |
| `status --wait` returned while a healed validator lacked the last record | **Product.** A gateway tells its supervisor of a receipt only after it has sent it. | The height to catch up to includes `receipt.bin`, which is written before. |
| "2484 days" overflowed its panel | **Product.** The disk's forecast depends on the machine, and a figure could not wrap. | It wraps. |
| A restored copy lacked 1 or 2 records, in 3 of 90 runs | Each validator has a record at its receipt. Waiting for the validator's height still failed 2 of 90 runs, because one that has synced a block repairs its shard later. | The tests wait for the shards in the log: 0 of 75. |
| No 429 under overload, in 4 of 21 runs | No view fails when the delay begins. If one does, the delivery window reopens with commits 1.2 s apart, and their backlog is exempt as that of an outage. | 20 writes reopen it first, in one long epoch: 0 of 16. That is an easier workload, so the former one stays as an intermittent known issue. |
| 503 twice from a replaced holder of the lease | The next request after one 503 is forwarded. Making that 503 wait for the published loss was tried, and another path still gave a 503, which is a correct answer. | The test repeats the write while it gets 503, and requires the receipt. |
| A large late bet was only suspected | The gateway did not wait for a core around the draw's commit. | It may be suspected 0.1 s after the draw, and must be proven 1 s after it. A unit test has the exact bound. |
| A bet after an old burst was proven, not suspected | The burst's first write waits for its receipt, which fills the connection's buffer. | The validators are paused until the trace has the gap. |
| A directory was not empty after its removal | A running supervisor stores no findings meanwhile. | The removal continues until the directory is gone. |
| A double click injected no fault, once | Presumably a refresh moved the button under the pointer. | The clicks go to the button. |
| A test of a wiped validator never ended, once | Presumably its reader never reached the end of the log, which grew faster than the stalled validator served it. | It reads up to the last receipt. |
| Abandoned parses took over 1,500 MiB, in 2 of 15 runs | **Product.** Hashing all records of a body at once had raised the peak from about 1,000 to 1,350 MiB. Runs on crowded cores hid it, with 830 to 1,163 MiB. | A parse hashes 1,024 records at a time: about 1,150 MiB. |
| The first receipt after stale probe replies took 3.12 s of 3 s, once | Only with processes that were stalled for half of their time. It takes 0.8 s under bursts. | None |

One pass also logged the operands of each passed comparison, and each wait that used over 30% of its timeout. The least slack in a duration is that of a recovery on slow disks,
6.4 s of 10 s, which its injected delays determine. The expected failure on a 4 Mbit/s uplink has a backlog of over 50 s, where 5 s suffice.

## Beside other work, on shared cores

| Symptom | Cause | Change |
|---|---|---|
| A launch on a full disk passed | The test [did not reach its subject](bugs/failed-launch-prevents-move.md#the-test-of-the-upgrade-did-not-reach-its-subject). | It requires the upgrade's own error. |
| The floor of `retain` moved after a gateway's fault, twice | The size moved it, at just over 30 MiB. Only one gateway had the payloads when the set-up removed its padding: one was down, and the third stores only what a client reads. The first guess was a slow audit, and waiting for it failed again. In the second failure, the third gateway's files were also a third larger than the others'; that is unexplained. | The set-up reads the log on the third gateway, and keeps its padding until the floor is stable. The largest size at a check fell from 28 or 29 MiB to at most 22. |
| An event came 5.6 s after its receipt on a busy core, where 5 s are allowed, once | Processes of other runs were on the test's core, beside its own two busy loops. Other jobs of its group can be too. | The job has its group to itself. |
