# Faults that select requests, and findings about the app

## Problem

With a roulette service and seven realistic defects, `hostile` and `chaos` exposed the same two that `healthy` did. An
app behind the gateway sees 33 liars only as latency. No fault lost a response, the outage began after most tests had
ended, and a log with four draws for one spin gave `run passed`.

## Where a request is selected

| Option | Result |
|---|---|
| A proxy in front of the gateway | Rejected on paper: a hop for every write, also without faults, and it cannot tell a retry from a new write. |
| The supervisor decides each request | Rejected on paper. It gives exact counts across gateways, but a probability at 20,000 records/s needs a round trip per request, and machines exchange the plan once a second. |
| Each gateway decides, and reports counts | Chosen. The plan ends a fault at the summed count. Simultaneous requests on two gateways can exceed it. |

A fault selects only attempts with a new key. Otherwise `lose_response` without a `count` would never let a correct app
finish. `hold_write` with `count = 1` and no `delay` would release its write at once if the count ended the fault, so the
count only stops the selection, and the fault ends when its last effect does.

On demand, a draw's commit releases its round, so the operators must learn of `withhold_round` before the draw is admitted.
The gateway calls them directly and waits. They accept the call only for a fault in force. Both round faults change only
a round's release time in the operator's outbox, which is why one mechanism serves both beacon modes.

## The preset

- A stall for a fixed time from launch misses an app that starts late. A stall until the first write deadlocks a correct app
  that waits for a value before it opens a table. Chosen: until 12 s after the first draw or read of heights or rounds. The
  supervisor's own timeline reads heights every second, so Wildgate's clients identify themselves by `User-Agent`.
- A hand of four record kinds must fit in a minute. 6 s per lost receipt exceeds a 5 s timeout. A round withheld for 37 s
  would exceed a 30 s timeout after the draw's own lost receipt, but the hand would take about 57 s. With 25 s it takes 44 s,
  and exceeds timeouts up to about 18 s.
- A fault that selects nothing makes a run inconclusive, which would have hit every app without a stream or a `bet`. Hence
  `optional`.

## Findings

The log alone cannot show most defects. Two equal bets are legitimate, and a bet behind a draw may have been in flight.

| Option | Result |
|---|---|
| Detect in the gateway | Rejected on paper: it misses a retry through another gateway, a crash fault erases the findings, and `audit` would need a second copy of the rules. |
| Nodes append rare events to files; the audit's pass over the records joins them | Chosen. Only `wildgate run` turns it on. |

The log's length serves as the clock between events and records. A gateway saves writes in admission order, so one event
for each block with a draw shows which later records were sent after it, and no event per write is needed.

Each rule was narrowed until these correct apps passed: read-back by page, label, stream or another
gateway; equal bets; regrouped batches; a retry that learns its outcome from a 422; draws for several streets on one key;
reads compared across `f + 1` validators. The price is that a test's own read of the log hides `abandoned_write`. The
example's `abandoned_bet` is therefore exposed by an assertion and not by a finding.

Wrong at first:

- The load generator put draws and bets on the same table keys, which by the rules is `bet_after_draw` and `redraw`. Its draws
  now have their own keys.
- Events about draws were appended on the path of a receipt, where the file system's journal can block them. They now go
  through another thread. Events that acquit the app are still written before the response, so that a crash cannot lose them.
- Whether an attempt was a retry was decided on arrival. Of two concurrent attempts both then counted as first, and the one
  that got the receipt did not acquit the other. The admission decides now.

## Measurements

`tests/examples` with `WILDGATE_TEST_SEEDS=20` on 7 validators: each of the seven defects was exposed in 20 of 20 seeds with
exactly its expected findings, and both correct games passed 20 of 20. On 100 validators the result was the same in 3 of 3 seeds.

The history check now applies these faults in both beacon modes. Its first run with on-demand rounds on 100 validators found
a permanent stall that 10 validators had not shown: the proof that closes a round had 1,440 bytes, operators accepted frames of
1 KiB, and every later draw stayed pending. With the limit raised, the same seed passed in both modes at 4,000 records/s.

No finding arose under `app-hostile` from 30 threads that mixed SDK batches of equal bets, parallel equal writes, and plain
HTTP with read-back instead of retries (4,800 records, 240 draws, 51 lost receipts), nor from `wildgate bench` (600,000
records, 2,899 retries).

Gateway CPU seconds for 8 s of 20,000 records/s on 4 validators, three alternating runs. The machine was heavily loaded, so
differences below about 20% are noise.

| Workload | `up` | `run`, which records events | `run` with a fault that matches nothing |
|---|---|---|---|
| `single` | 16.9, 17.3, 15.9 | 15.3, 15.2, 14.9 | 17.0, 20.1, 18.7 |
| `mixed` | 3.3, 3.9, 3.2 | 4.2, 3.9, 3.8 | 4.9, 5.1, 4.2 |

Without a fault and outside `run`, a write costs one read of the fault list and one branch more than before. With a fault in
force, each write is parsed twice and gets its own task.
