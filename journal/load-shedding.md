# Refusing writes under overload

## The problem

At five times the capacity of one core, release 0.4.0 answered no 429, reset a third of the requests, and took over 20 s to recover. Its only limit was the
write queue's 384 MiB, and the backlog never got there. It formed in two other places:

| Place | Why |
|---|---|
| The kernel's sockets and accept queue | The HTTP thread is one of 100 runnable threads and gets about 0.3 of the core, so it is often the bottleneck itself. Once the accept queue had been full for 0.5 s, it was cut to 50 ms, which probably caused the resets: they ended when the cut became rare. |
| In flight | The producer's window and its sealed batches hold 22 MiB of compressed payload, which is 170,000 records, or 4 s on one core. |

An [earlier entry](gateway-overload.md) rejected a queue that is limited by time, because an outage of 30 s must need no retry. So the design must tell an overload from
an outage, from the backlog that an outage leaves, from a burst, and from a network that is merely slow.

The rule for the validators' backlog has since been [replaced](queue-limit.md). The rest of this entry still holds.

## The design

| Part | Signal | Why not something simpler |
|---|---|---|
| `server/intake.rs` | The kernel's time since a socket's last byte, sampled every 2 ms before a request's first read | The lateness of a timer misses the accept queue. A threshold alone would refuse after each pause of the gateway, so the waits must also not fall. |
| `gateway/load_shedder.rs` | The uncommitted bytes, their age, and the commit rate | The write queue's own delay has no false positives, but it starts only behind the 4 s in flight. That was built first, and dropped. |
| The same | The base latency is measured again at the start of each overload, with a backlog of 2 MiB | A limit of rate times a fixed delay shrinks to nothing on a network whose latency exceeds that delay. Measured with 6 MiB, the base included the queue, and the model's latency was 742 ms instead of under 500. |
| The same | A new height or view shows a quorum | Commits alone would take a run of failed leaders for an outage. One late report can arrive during an outage, which failed the test of the full queue in 2 of 5 runs, so an overload needs reports less than 1 s apart. |
| `gateway/refused_keys.rs` | Refused keys that come back | See [retries](#retries). |

An explicit queue in front of the parser was considered and not built. It would give the promptest refusals, but a request that is dropped there is missing from the trace.

## Results

The network has 100 validators, 33 of them hostile, on a quiet 32-core machine with up to ten networks on one disk. An open-loop generator in C with at most 9,000 connections sends game records
of 355 bytes: 20,000/s, then the overload for 5 or 6 s, then 20,000/s. One core's capacity is about 45,000/s. Each figure is one run. "Normal" is the first second with a p99 under 1 s.

| Case | Before: resets; normal after (s) | With both detectors and the refusal before the body |
|---|---|---|
| 1 core, 450,000/s in requests of 200 | 3,072, 1,980, 3,458; over 8 in each run | 0, 0, 247; 2, 1, 4 |
| 1 core, 225,000/s in requests of 200 | Not run | 0, 0, 0; 0, 0, 0. Goodput was 43,000 to 60,000/s, and a second's slowest 429s took 0.3 to 1.7 s. |
| 1 core, 300,000/s in requests of 13 | 4, 0, 0; 4, 2, 0 | 0, 0, 0; 0, 0, 0. Goodput fell from 31,000 to 45,000/s to 5,000 to 15,000/s. |
| 1 core, 120,000/s in requests of 13: the run's p99 (s) | 8.1, 7.9, 11.9 | 2.4, 1.3, 5.7 |
| 4 cores, 1,500,000/s in requests of 200: the gateway's peak (MiB); the run's p99 (s) | 1,188 to 1,196; 7.6, 6.7, 8.3 | 633 to 723; 2.9, 3.1, 5.6 |
| 4 cores, a peak of 100,000/s for 10 s: the run's p99 (ms), with no 429 | 299, 251, 651 | 240, 213, 205 |

In a second series on a busier disk, 2 of 6 such peaks had a stall of 0.9 s, which started an overload although the backlog drained at once. The backlog must now also not shrink
for 0.4 s. Only the model tests that last change.

The first version decided after it had read the body. Thousands of half-received bodies then took 440 MiB and a fifth of the thread's time in page faults. With the decision at the
head, in the same runs as the [payload-only batches](gateway-game-load.md), the run's p99 at 225,000/s fell from 8.9, 4.4, 1.9 to 2.1, 1.7, 2.1 s.

## Retries

I expected a refusal to cost a tenth of an acceptance. With 9,000 cold connections it costs about 35 µs, over half of it in the kernel, against about 110 µs for a write of 13 records.
So 8,000 clients that retry each second take all of the thread's share, and only the reserve of 2 MB/s is admitted. That is less than the normal load, so the state sustained itself, which was worse than no shedding.

| Option | Decision |
|---|---|
| Limit refusals to a share of the thread's time | No: at a third, only 1.5 times the capacity gets prompt answers. |
| A `Retry-After` that grows | No: it lengthens every recovery, and many clients ignore it. |
| Hold returning writes unparsed until there is spare time | Probably the best latency, but the trace would lack them. Not built. |
| **Refuse each key once, and admit two further writes for each key that returns** | Taken. Clients that do not retry are shed as before. |

| 2 s at 80,000/s, retries after 1 s | Normal after (s) | Refusals |
|---|---|---|
| Without the rule | Over 14, over 14, 13 | 134,000, 79,000, 74,000 |
| With it | 9, 4, 3 | 12,000, 7,400, 5,600 |

Serving that backlog takes 3 s even if refusals are free.

## What remains

- With small requests, five times the capacity is 17,000 refusals a second, which one core cannot send beside 100 validators. The goodput then falls to the reserve.
- Connections that open in the first second of such an overload wait up to 8 s, because only 64 are accepted per turn of the HTTP thread. In one pair each on a busy machine,
  a limit of 2,048 lowered the run's p99 from 8.0 to 4.5 s, and from 3.3 to 2.0 s with requests of 200. But the timeouts of the next item then did not end within 12 s, against 8 s, so the limit stays.
- A burst of 2 s whose clients all retry gains nothing from refusals. Two `bench` processes on one core of a busy machine needed about 10 s to drain it, against 8 s without shedding (one pair).
- Clients that close their connection after 1 s and retry at once keep one core busy for over 10 s after a pause of 2 s. With a timeout of 0.5 s at 35,000 records/s, the timeouts continued for the 10 s that were observed, before and after these changes.
  Each retry costs an accept and a parse, and a retry of a known key is never refused.
- Retries without a key, or under a new one, are not recognized.
