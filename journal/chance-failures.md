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
