# Limiting the queue behind the window, not the backlog

## The problem

The [first load shedder](load-shedding.md) limited all uncommitted bytes to the commit rate times a *base latency*. Model testers showed that it
[refused a load that the network sustains](bugs/shedder-refuses-sustainable-load.md), for as long as that load lasted, and that it
[took an overload for an outage](bugs/overload-after-leader-change-is-not-refused.md). It had four rules that worked against each other: the start of an
overload, the base latency, the exemption of an outage's backlog, and the reserve.

The cause is the feedback. A limit on the bytes in flight lowers the commit rate, and the next limit is computed from that rate. Any underestimate of the latency
then sustains itself. And the base latency can only be measured by draining the pipeline, which means refusing writes that the network could take.

## The invariant

**A write is refused only while earlier ones wait behind the producer's window.** The leader then has all that it may get, so a refusal cannot lower the
commit rate, whatever the estimates say. A wrong estimate only moves a wait from the gateway's queue to the client's retry.

One rule decides: refuse while the queue exceeds 250 ms of the capacity, and writes arrive at over 80% of the capacity. Without an estimate of the capacity, nothing is refused.
An outage needs no rule of its own. It produces no sample, and its backlog drains while the arrivals are below the capacity.

## Options

| Option | Result |
|---|---|
| Also take base latencies behind the reserve's own backlog (the testers' patch) | Their p99 fell from 30 s to 12 to 14 s. An overload still starts at a sustainable load. Not taken. |
| Count the latency in blocks instead of seconds | On a saturated core the blocks grow, and a write still takes three of them. It says the same as a full window. Not built. |
| Refuse when the backlog has not shrunk over two spans of commits | It needs six commits, which is 13 s of backlog at five times the capacity of one core. Not built. |
| Admit 80% of the capacity while the queue is long | The backlog from before the detection would drain at a fifth of the speed. Not built. |
| **A limit on the queue, and the arrival rate as the test for an outage** | Taken. |

The first entry had dropped this signal because it starts only behind 4 s of writes on a slow core. That is now the price: see [Cost](#cost).

## Estimating the capacity

A sample is the time between commits, at least 250 ms, and the bytes of those commits. The seeded model in `queue_limit/tests.rs` has the window, its slow start and three chained
blocks, at latencies from 50 ms to 5 s. It refuted four versions before any process ran:

| Wrong guess | What the model showed | Now |
|---|---|---|
| A sample over 4 times the median is a stall | The window holds two full blocks, so blocks go full, full, empty, and the gaps alternate, as 0.6 and 3 s. Every long gap was dropped, the capacity was 5 times too high, and nothing was refused. | The upper quartile |
| Two samples suffice | The two commits after a stall have the small blocks from before it, while their rounds carry full ones. The estimate was a fifteenth of the capacity. | The first two are skipped |
| Four samples outweigh those two | One seed in 166 still refused a load of 58%. | The same |
| A sample without a full queue shows spare capacity | During refusals each commit empties the queue, and a short round ends before it refills. The evidence decayed, and the queue grew again. | The previous sample's queue counts too |

Samples with a reduced window, after a failed view, neither count nor expire the others. So an overload stays limited across changes of leader. The final version passed 1,000 seeds of each property; CI runs 50.

## Cost

- An admitted write can wait for a whole window: 16 MiB of compressed batches, or about 125,000 game records. On a link of 4 Mbit/s that is over 30 s, so a write gets 504 before any gets 429.
- The capacity takes four commits to measure. The backlog from that time is drained by refusing every new write.
- A load of over 80% of the capacity is refused while the backlog of an outage drains.

## Results

0.5.0 and the new limit ran alternately, three times each, on an EPYC with 32 cores and one disk. Its host withheld 10 to 81 core-seconds from a run, and 440 from the first one of 0.5.0.

| Case | 0.5.0 | With the queue limit |
|---|---|---|
| 7 validators whose delay rises to 280 ms, 25,000 records/s for 40 s: p99 (s) | 31.5, 25.0, 25.7 | 2.9, 2.8, 2.9 |
| The same: retries | 198,761, 160,960, 166,040 | 0, 0, 0 |
| 32 times `bench --scenario hostile --duration 30s`: median p99 (s) | 16.5, 3.7, 5.9 | 7.7, 4.7, 4.9 |
| The same: worst p99 (s) | unsaved records, 9.6, 27.6 | 13.4, 12.2, 10.6 |
| The same: most retries of one network | 1,499, 0, 166,891 | 27, 14, 1 |
| The same: leader turns per network, median | 3, 2, 4 | 2, 3, 3 |
| Twice the capacity of one core for 15 s: goodput (% of the capacity) | 51, 47, 62 | 45, 47, 43 |
| The same: recovery (s) | 0.5, 0.3, 0.0 | 0.3, 0.1, 0.4 |
| Five times: goodput (%) | 12, 20, 12 | 15, 24, 17 |
| The same: recovery (s); reset requests | 12.2, 4.7, 3.3; 988, 1,691, 473 | 9.3, 4.6, 8.5; 0, 0, 612 |

The capacity was 130,000 to 170,000 records/s, in requests of 200 records.

## What remains

I expected the larger blocks to restore the goodput on one core. One noisy pair on a Xeon suggested it (31 and 59%), and the table does not: at twice the capacity the goodput is no better, and perhaps a tenth worse.
There the gateway holds only about 200 MiB and no write waits 3 s, so the refusals probably come from the other detector, that of the HTTP thread. That thread is one of 100 runnable ones, and must still receive each refused body.
[A later entry](cost-of-a-refusal.md) confirms that, and makes a refusal cheaper.
