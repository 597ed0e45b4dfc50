# The cost of one write request

Game servers send one bet per request. At 20,000 a second the gateway took 65 to 90 µs for each, against a floor of 27 µs for
hyper alone on one thread. Its profile was flat: the kernel 50%, the allocator 14%, and no function of its own above 2%.

All figures are for the preset `hostile` with 100 validators on 4 cores of 8-core virtual machines, with an open-loop generator
in C on the other cores, in runs of 14 s. One build varies by 5 to 10% between runs and by more between machines, so each
comparison is on one machine. The pacemaker was replaced meanwhile, so compare latencies only within a row.

## One path

Runs with request faults took a second write path, which the benchmark never measured. The faults are now a layer between parsing
and admission. Only an attempt that a fault selects gets a task of its own. Under `wildgate run --scenario app-hostile`, 20,000 single
writes/s take 1.22 gateway cores, against 1.73 before; that includes everything below.

Two locks were held too long. The producer signed, and sometimes checked pairings, under the write queue's lock; it now takes the lock
for each short step. A retry read the index file under the write table's lock; it now reads without it, and repeats the read if keys have
moved to the index meanwhile. Neither was measured by itself.

## Each lever

| Change | µs per write | Gateway cores under `bench` | Kept |
|---|---|---|---|
| Before: three work-stealing threads | 64.7 | 0.35 | |
| One runtime per thread, a commit's receipts woken by one task per thread, hyper for one exchange at a time; one thread | Saturated at 15,900 writes/s, so 71 | 0.28 | Yes |
| With small writes decoded by httparse alone; one thread | 44.6 | 0.28 | Yes |
| The same on two threads | 48.9, 43.3, 46.6, 44.7 | 0.29 | |
| The guard runs before the future is built, which shrinks a waiting task; two threads | 43.6, and 4 MiB less | | Yes |
| Three threads against two | 45.6, 44.7, 45.3 against 43.6, 42.3, 43.9 | 0.27 against 0.23 | Three, for [overload](gateway-overload.md) |
| Connections move to as few threads as the load needs, against three | 43.7, 46.2, 45.2, 45.3 against 44.0, 43.4, 46.8, 42.9 | 0.24, 0.22, 0.25, 0.26 against 0.28, 0.28, 0.30, 0.27 | Yes |
| A sleep of 2 ms before each park, so that requests share a wake-up | 43.4, 44.0, 39.8, 48.5 against 46.6, 44.7, 42.3, 43.9 | 0.27 against 0.23 | No |
| The same with 4 ms | | One thread: 0.25 against 0.25, and 5 ms more latency. On one core: 0.19, 0.19 against 0.17, 0.18 | No |
| Huge pages for the heap | 45.5, 44.3 against 46.6, 44.7 | | No |
| No fast bins in glibc | 42.1 against 42.3 | 0.25 against 0.23 | No |

The second row's three parts were not separated. Waking a task from another thread is a system call, so receipts had cost the client's
thread one each; that thread fell from 0.12 to 0.08 cores.

An [earlier entry](gateway-throughput.md) rejected a decoder beside hyper, because the profile showed at most 17% for it. That was wrong.
The profile is flat because nearly every sample is a cache miss: a write waits 60 ms while 100 validators use the same cores, and then hyper
touches a connection's state and two buffers of 8 KiB. The decoder accepts only one unambiguous form, builds the same `Request` for the same
handler, and leaves everything else, including every error, to hyper. A property test sends both forms on one connection, split at random.

I expected fewer wake-ups to be the lever under `bench`, where 1,400 requests/s wake the threads 650 to 1,100 times a second. The sleep cut
that to a third and saved nothing that repeated. Fewer threads did.

HTTP/2 was not built. It would spare clients their pools, but the connections are no longer the cost, and the default clients of Python and
Node do not speak it without TLS.

## Idle connections

hyper keeps its buffers for as long as it has a connection. It now gets one for a single exchange, and gives it back once the request's body is
read and the response is flushed. A connection between requests is a socket and a task. Reads start in one buffer per thread.

## Result

Alternating runs against release 0.2.0: two on the first machine, then one on each further one. The new build had the new pacemaker before its tuning, whose
p99 under `bench` was 190 to 200 ms. With the old pacemaker this gateway had 112 ms there, as 0.2.0 has, and 120 to 146 ms with single writes.

| Case | 0.2.0 | Now | Goal |
|---|---|---|---|
| The floor, µs | | 25.8, 25.4, 27.6, 32.0 | |
| µs per write at 20,000/s | 60.2, 64.3, 58.6, 71.3 | 42.9, 48.3, 43.7, 43.7 | |
| The same over the floor | 2.3, 2.5, 2.1, 2.2 | 1.66, 1.90, 1.58, 1.37 | 1.5 |
| 50,000 writes/s: p99 in ms | 1,167, 1,773, 2,561, 4,670 | 312, 324, 314, 425 | 300 |
| The same with the preset `healthy`, first machine | 2,017, 1,785 | 194, 158 | |
| Gateway cores under `bench` | 0.33, 0.34, 0.30, 0.34 | 0.25, 0.26, 0.23, 0.30 | 0.15 |
| The same on one core, first machine | 0.21, 0.22 | 0.18, 0.17 | |
| `bench --workload single`, 4,000 clients: p99 in ms | 215, 175, 131, 286 | 260, 270, 308, 315 | 300 |
| The same: gateway cores | 1.36, 1.35, 1.17, 1.53 | 0.99, 1.11, 1.00, 1.21 | |
| 16,000 idle connections, MiB | 605, 577, 598, 616 | 57, 49, 52, 57 | 200 |
| 300,000 records/s, `healthy`, two machines: thousands saved per second | 296, 297, 296 | 298, 298, 298 | |
| 750,000 records/s on 7 cores, which saturates them, first machine: the same | 741, 579, 739, 720, 623, 715 | 689, 738, 725, 739, 741, 724 | |

The third machine was slower than usual during its runs, so its ratio of 1.37 is not a pass. 1,000,000 records/s on 16 cores was not measured.

## What remains

Of 44 µs, about 23 are the HTTP threads' time in the kernel: one `recv` and one `send`, which on loopback includes the client's receive path and
the interrupt that wakes it. Their own code takes 13, the client's thread 3, sealing 2.5 and the index 1.5. The floor itself takes 30.6 µs when it
answers after 60 ms on average, as the network does, and it has its cores to itself.

Under `bench` the goal of 0.15 cores is missed on 4 cores, where the client's thread takes 0.06 for 34 blocks a second, sealing 0.04 and the
benchmark's own reads of draws 0.02. The HTTP thread takes 0.12, of which an estimated 0.05 parses and hashes the records. On one core the chain has 8.5 blocks a
second, and the gateway takes 0.17. A lower figure needs a cheaper JSON parser and compression level, for about 0.015 each, or fewer blocks.
