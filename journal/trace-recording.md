# Recording and collecting the trace

[The checker](trace-checker.md) is a pure function of a trace. This file is about how the trace gets from the nodes to it.

## The problem

In 0.4.0 each gateway judged requests while it served them. It kept bounded tables, logged every change of them to a file in memory, and answered the
supervisor's inquiries. The write handler had over a dozen calls for findings, and three of them waited for other machines before the receipt. Seven of the 15 open wrong
verdicts came from state that was evicted, lost in a crash, or dated on the wall clock. Through `wildgate-node`, the transport and the simulator compiled the findings.

## From a node to its supervisor

| Option | Result |
|---|---|
| `write` calls to a file in memory | 2.5 to 2.7 µs per request in a microbenchmark, twice the whole budget |
| A file on disk | A full or slow disk would delay receipts, or lose the trace under exactly the faults that it must record. |
| The control socket | A crash loses the node's queue, and a paused supervisor blocks the node or grows the queue. |
| Mapped segments, one `memfd` each | The plan. A full segment needs a new descriptor from the supervisor, on the request's path. |
| **One mapped ring per process** | Chosen. An append is a lock, a clock read and a copy. |

- The supervisor keeps only the mapping, so 100 validators cost it no descriptors. It frees drained pages with `MADV_REMOVE`, so a ring of 64 MiB takes what 250 ms write.
- A full ring drops the entry and counts it, and the supervisor records a loss. The app never waits for the trace.
- **Nodes send no watermark.** An entry is stamped under the ring's lock, and a response is recorded before it is sent. So the time of a drain is a watermark for all rings of the machine.
  A node that is suspended within an append delivers that entry late; it moves to the watermark, with the delay as its error.
- **One heartbeat word** in the ring's header covers a pause by a fault, a `SIGSTOP` from outside and a hung process. A gap from the supervisor's own faults would have missed the last two.
- Record text is most of an entry, and no rule needs it. Only 1,000 writes a second have it, after a burst of 5,000. A request with its response then takes about 190 bytes.

## Arrival

The old code took a request that had waited under 10 ms as arriving when it was read. That may explain its two false `bet_after_draw` in 60 runs on saturated cores. The bounds now always include the
kernel's tick. The price is that a bet over plain HTTP within 10 ms of its draw's receipt is only suspected; `Wildgate-Call` and `delay_receipt` prove it.

`TCP_INFO` is read only for a write with a bet or a draw. Other requests are bounded by their thread's suspension detector, which now runs with one gateway too.
gVisor answers `TCP_INFO` with zeros, which read as "arrived just now" and gave a false finding. A real connection has received at least its handshake, so a segment count of 0 means that the times are unknown.

## Between machines

| Option | Result |
|---|---|
| Replicate before the response, as in 0.4.0 | A paused machine delayed receipts by 1 s, and a response that was only prepared counted as delivered. |
| Every machine checks everything | Traffic grows with the square of the machines. |
| Hold the watermark for a silent machine | One lost machine would stop all findings. |
| Rebuild the checker when a machine returns | Exact, but impossible once `trace_limit` has deleted the start, and a second code path. |
| **Pass a silent machine after 2 s, and add a late entry's delay to its error** | Chosen. It is the mechanism that a clock's offset needs anyway. |

Each page carries the remote clock, and the sample with the smallest error converts the times. That error grows by 1,000 ppm of the sample's age.

A machine keeps its own entries up to `trace_limit`, so a new coordinator reads them from offset 0 and gets the same findings. What the lost machine itself recorded is gone. The coordinator therefore sends its count of findings
with each request, and a successor that finds fewer reports the difference as unchecked. That replaced the counts in the replicated fault plan.

## Side by side

A build with both the observers and the recording ran 56 suites with 4 validators: the card game and its 7 defects under `app-hostile`, with and without other traffic, its `no_key` and the roulette's 13 defects under `app-suite`, and the
hole cards, on two seeds. The checker then read each run's trace.

| Runs | 0.4.0's findings | Proven | Suspected |
|---|---|---|---|
| Card game: `new_key`, `no_key`, `redraw`, `late_bet`, `one_validator` (14) | 1 each | The same | None |
| Roulette `tight_loop` (2) | 24 `retry_storm` | 24 | None |
| Roulette `new_key` (2) | 60 `duplicate_write`, 13 `repeated_draw_id` | 52 and 13 | The other 8 |
| Roulette `no_reconnection` (2) | 5 `abandoned_write` | 4 | The other one |
| Roulette `unbuffered_event`, `no_write_retry` (4) | 12 `abandoned_write`, 1 unchecked | 13 | None |
| Card game `abandoned_bet` (3), `public_value` (2 of 3); roulette `resume_at_head` (2) | None | None | `abandoned_write`, `abandoned_draw`, `skipped_events` |
| Correct card game and roulette (5) | None | None | None |
| Correct hole cards (2) | None | None | 1 `needless_allow_late` |

After the switch, the three correct examples and `wildgate bench` ran on the 20 new seeds 101 to 120, ten at once on 4 saturated cores. None of the 80 runs had a proven finding or an unchecked request.
The hole cards had that suspected finding in 19. The 20 seeds were not repeated on idle cores.

## Cost

`wildgate bench --validators 4 --duration 16s`, with the network and the load on 4 cores of a machine that was compiling on all of them. It reached only 26,000 to 32,000 of 50,000 requests/s, so the table has CPU time per record.

| µs per record | Gateway, 0.4.0 | Gateway | Supervisor, 0.4.0 | Supervisor |
|---|---|---|---|---|
| `--workload single --rate 50000`, two runs | 52.3, 49.2 | 54.3, 47.8 | 0.4, 0.4 | 7.6, 5.8 |
| `--rate 20000` | 14.7 | 14.6 | 0.65 | 1.6 |
| `--rate 200000` | 4.65 | 4.08 | 0.06 | 0.69 |

In a profile of the gateway, the recording with its `TCP_INFO` has 4% of the samples, and the observers had 5%.

The goal was 0.06 cores at 50,000 requests/s, and the supervisor would take about 0.3 under these conditions. The microbenchmark's 0.2 µs for the checker had its tables in the cache, and allocated nothing.
The first collector decoded a whole drain, sorted it and passed it on, at 8.4 and 7.8 µs. Sorting only times and offsets, and decoding 16 entries at a time, gave the figures above. About four fifths of the rest are the checker's
tables and their allocations. These figures precede any later work on the checker.

### At the full rate

`wildgate bench --validators 4 --workload single --rate 50000 --duration 16s --cores 0-3`, on an otherwise idle 32-core machine, with the two release builds in turn.
Every run saved all 800,000 records. Each cell lists the three runs in their order. The supervisor's figure is its user and system time in `/proc/PID/stat`, over the middle 14 s of the load.

| | 0.4.0 | `e6189c2` |
|---|---|---|
| Supervisor (cores) | 0.008, 0.009, 0.008 | 0.173, 0.166, 0.155 |
| Gateway (cores) | 2.66, 2.75, 2.39 | 2.46, 2.50, 2.27 |
| All processes (cores) | 2.84, 2.93, 2.56 | 2.80, 2.83, 2.58 |
| p99 (ms) | 237, 178, 109 | 278, 148, 104 |
| Memory (MiB) | 138, 144, 121 | 176, 169, 162 |
| Disk (MiB) | 342, 340, 340 | 402, 401, 405 |

**The goal of 0.06 cores is still missed.** The supervisor takes 0.15 to 0.17 cores more than in 0.4.0, which is about 3 µs per request, and nearly nine tenths of its time are user time. That excludes the recording
in the gateway, which these runs do not separate from the gateway's other changes. The gateway took 0.12 to 0.25 cores less in each pair of runs, so the network's total did not rise.

Under `hostile`, at 20,000 records/s, the supervisor took 0.034 to 0.037 cores, against 0.025 to 0.030 in 0.4.0.

## What went wrong

- A gap's end was stamped after the drain's watermark, so a query just after a pause saw the gap as open, and a proven bet as suspected.
- The process that an adoption stops started a crash gap that no process ended. A gap from a machine that no longer has the gateway is now a loss.
- The store created `logs/trace` in a directory that a user had replaced with a backup. It now checks the directory's lock first.
- Deleting the observers removed a side effect: their fetch of other writers' draws made a gateway without a full copy request those rounds. `fetch_new_draws` now does that on purpose.
