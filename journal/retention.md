# Retention: audited prefixes, and a retry window that outranks the size

## Problem

The main job filled a runner's 14 GB in about 26 minutes. [Segments](segments-and-checkpoints.md) let a node delete old files, but a deletion breaks three things that assumed
a log from genesis: the audit behind every verdict, the idempotency keys, and draws that are still pending.

## Decisions

**One invariant: a node removes a height only after `retention/index.json` lists an audited prefix that contains it.** The longest prefix is the floor of the shards and the shortest
that of everything else, so no second number can disagree with the audit. A prefix has the chain's checkpoint and the audit's totals, and audits, exports and snapshots all start from one.

| Question | Options | Choice |
|---|---|---|
| When to audit | Continuously; just before a removal | Before a removal. A network that never reaches its size pays nothing. |
| Where | A thread of the supervisor; a process | A process at nice 19. It had at most 37 MB in the samples below, and returns all of it. |
| How long keys live | As long as the size allows; a fixed time | Both: at least `retry_window`, and until their payloads go. A window that follows the write rate would shrink unnoticed. If the window does not fit, the size is exceeded and `status` says why. |
| How an SDK learns the window | A read of the status before a resend; `network.json`; the gateway checks an age | `Wildgate-Retry-Age`. A client whose first response is lost may never have seen the status, and a further read fails exactly when retries are needed. |
| How keys expire | Holes in one file; two generations; files of a sixteenth of the size | Files. Holes leave the apparent size growing, and with two generations the first holds the whole history when the size is reached. |
| A pending draw | Keep its segment; keep its record | Its record, up to 1 MiB in all, in the gateways' directives. One draw on next week's round would otherwise pin the log. |
| Several machines | An audit over the network per step; refuse | Refused. Each machine has only some logs, and the floors would have to go through the replicated plan. |

The rejected options were reasoned about, and not measured.

## What failed

- **One floor per step.** The first loop removed the gateways' copies only if no shards could go. Under load a segment of shards becomes eligible in every step, so the copies never went: a 20 MiB network reached 54 MB.
  A step now removes copies for whatever excess all eligible shards cannot free.
- **Keeping only the draws that are pending at the audit.** A draw that became ready a second before the audit lost its record before the app had read it. `bench` found that with a window of 3 s.
  The audit now resolves draws against the chain of one window ago, which also removed the bookkeeping of when each kept draw may go.
- **A restart below the floor counted as a failure.** `silent` validators do not follow the chain. The first run of 100 validators failed its verdict for two of them.
- **A size of 20 MiB at 2 MB/s** is ten seconds of log, and an audit at nice 19 on saturated cores took 1.2 s of them. The tests' writer therefore waits near the size. Real sizes have minutes of headroom.
- **A validator with uncommitted blocks across the floor waited forever.** It counted as below the floor by its committed height, and no checkpoint may replace its higher blocks. If the quorum needed it,
  no higher checkpoint came. The simulator found that in 3 of 400 seeds once it modelled removal. Such a validator now starts from its own log. The model's first version failed half of all seeds because its seals did not fsync.

## Measurements

`bench --workload game --duration 1h --retain 10GB` with `scenarios/game.toml` ran twice on 2 cores and a disk. The first run shared its cores with compilers. In both, all 72 million receipts matched, and the audit passed.

| Build, both with an interval of 60 ms | p99 (ms): all; by window of 5 minutes | Memory (MiB): first; last window | Directory at most (MiB) |
|---|---|---|---|
| Before the checker's [history was bounded](gateway-one-core.md#the-checkers-memory) | 385; 210 to 807 | 388; 1,197, nearly all of it the supervisor's growth | 7,318 |
| After | 189; 158 to 186, but 237 in the first window and 340 in the last, in which a build shared its cores | 291; 356, and 313 to 347 in between | 7,227 |

After the first hour, three resumes gave their first receipt in 2.1, 1.9 and 2.2 s. A wiped gateway took 13.7 s, of which 11.4 s fetched and indexed the 4.1 million records that had shards.

### A short run

One run: `hostile` (100 validators, 33 hostile), `retain = "1GB"`, `retry_window = "30s"`, and `wildgate bench --workload game --rate 10000 --duration 330s`, with the directory on tmpfs.
The network and the generator shared 2 cores of a machine that was otherwise heavily loaded. Removal began after 95 s. There is no run without `retain` to compare with.

| Quantity | Result |
|---|---|
| Directory, sampled every 2 s | At most 752 MiB, of 954 MiB. It grew by about 7 MB/s until the removal began. |
| p99 by window of 28 s | 183, 217, 234, 217, 275, 240, 237, 275, 316, 358, 267 and 234 ms; 262 ms in all |
| Memory of all nodes by window | 219, 270, 301, 332, 357, 374, 382, 390, 399, 404, 410 and 402 MiB |
| Receipts, draws and the audit | All 3.3 million records matched; the final audit took 3.3 s. |
| `down`, then `up --detach` and one write, at 3.7 million records | 6.7 s, which includes the wait for all 100 validators |
| A wiped gateway's first receipt, with 494,000 records in shards | 4.7 s, of which 3.9 s fetch and index them |

The p99 is about a quarter higher after the removal begins. This run cannot separate the audit's share of that from the machine's other load and the beacon faults.

**The goal of 5 s for a wiped gateway will be missed with the default window.** At 20,000 records/s that holds over 3 million records, which take about 25 s at the rate above. The gateway must know every key
of the window before it saves a keyed write, and the keys are only inside the payloads. A shorter `retry_window` or a second gateway avoids the wait.

During beacon outages, over 1 MiB of draws was pending at the window's edge three times. The shards then waited, and the copies went first. A longer window makes that rarer.
