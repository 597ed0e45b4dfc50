# Checking a recorded history from outside

**Problem.** The audit and the simulator are built from the product's own crates, so they share its reading
of every format, and neither sees what an HTTP client was told.

**Design.** A Python recorder and a verifier that was written from `docs/formats.md` alone, without the
Rust sources. It accepted the published export on the first run, so the document needed no correction. A full-size run
saves 1.5 to 2.1 million records, so the history holds a SHA-256 digest per request, page and group of stream
events instead of texts. The checker renders the expected bytes from the verified export and compares digests.
That is exact, but a mismatch names a range of positions and not the differing byte. No general linearizability
search is needed: each record names its request, and the log gives the order.

**What failed.** All four failures were in the checker, none in the network:

- The load thread died while `network.json` was absent during a resume, which read as a stalled network.
- Readers had 60 s to reach the end. With a load average of 120 on 32 cores, the reader of validators' pages was
  at 1,800,000 of 2,091,529 and still advancing. That was a throughput goal; the first replacement, 60 s
  without an advance of any reader, let one reader hide another's stall and accepted one record a minute. Now
  each reader must advance by 10,000 positions, or to the end, in every 60 s.
- The late duplicate of an old request counted as progress under a fault, so the recorder ended an interval in
  which the checker then found no new write.
- `leader` in the status is null while a gateway starts, which only the OpenAPI document said.

**Deferred verification weakened two simulator checks.** The durability check no longer required the lock on
disk, and the signature monitor allowed a vote on any invalid certificate. Both rules are now checked directly.
With `restore_lock` removed, the new restart check fails in 1,240 seeds, against 56 for the voting rules and 19
for agreement. Deferring without a vote for the parent fails in 2 seeds, and only the new rule finds it.

## After the rewrite of consensus and the validator's IO

The checker was read first, and its 52 tests passed, doctored histories included. Each run below has 100 validators, 23 of them
hostile, two gateways and 20,000 records/s offered, and **passed at its first check**. Build C is the release build of `2a4801e`; A and B
are builds from 20 and 10 minutes before it, with other timers.

| Machines | Beacon mode | Build A: seed, records | Build B | Build C |
|---|---|---|---|---|
| One, 4 cores, all 16 faults | periodic | 90417: 2,272,607 | 38214: 2,668,343 | 64251: 2,783,150 |
| The same | on demand | 55102: 2,343,826 | 70933: 2,090,898 | 19846: 2,131,361 |
| Ten of 2 cores | periodic | 7731: 2,567,072 | 26408: 1,483,409 | 83177: 1,265,850 |

The ten machines went through a power loss, which drops unsynced writes, on one machine; on a gateway's, with its data deleted; on all;
a partition into halves for 8 s; and a power loss on all with both gateways' data deleted. These faults were applied to the machines from outside, so the checker
has no intervals for them, and the gaps between receipts were read from the history separately.

| Ten machines, one run each | 0.1.0 | A | B | C |
|---|---|---|---|---|
| First receipt after the restart of all (s) | 5.5, in an earlier setup | 1.5 | 1.7 | 1.8 |
| The same, with the gateways' data deleted (s) | | 2.8 | 2.6 | 2.3 |
| `bench`, 33 hostile, 40 s: p99 (ms) | 295 | 212 | 225 | |
| `bench`, 33 hostile, all restarted 2 s after a power loss: longest gap (s) | 6.1 | | failed | 5.0, with the fix below |

With `fault delay` of 5 s on all 100 validators, the first write was saved after 52 to 69 s and the second after 28 to 38 s, in
four runs, two of them with 33 hostile. 0.1.0 saved none in 4 minutes, with or without them.

**One failure, in the load generator.** With build B, `bench` reported 2,319 records without a receipt after the power loss, while later
writes were saved and the audit passed. A machine that loses power closes no connection, so the 163 requests that it had received waited
forever. The HTTP library of 0.1.0 had set TCP keepalive, which its slowest receipt shows (15.7 s); the connections that replaced it had not.
They now probe after 5 s, and the same fault gave no unanswered record and a slowest receipt of 7.6 s. SIGKILL cannot show this, as
the kernel then closes the connections.

One attempt with build B never started: its directories had been copied without a sync, and lost power before their first `up`,
which is what flushes them. `up` named the empty `settings.json`.

## Ten machines on a late build of 0.3.0

Build `8256c79`, seed 48611, the same setup and five faults as above, with both gateways on an eleventh machine. The history of 22,104 write attempts and 2,230,679 records **passed at its
first check**, and the checker was unchanged. The rows are read from the history and the faults' times.

| Fault | Receipts of new requests |
|---|---|
| Power loss on one machine, which with the 23 hostile validators makes `f` | No gap above 0.8 s |
| On the gateways' machine, with their data deleted | First 3.0 s after the restart |
| On all | First 1.2 s after the restart |
| Halves partitioned for 8 s | None for a request first sent during it; first within 0.4 s of its end |
| On all, with the gateways' data deleted | First 6.0 s after the restart, of which 4.7 s indexed 1,363 heights |

Two readings looked like violations and were not. The 29 receipts during the partition were all for retries of earlier requests. The 58 attempts that took 40 s had been received by a machine
that then lost power, and ended at the recorder's own timeout, since it sets no TCP keepalive.

## One machine on the last builds of 0.3.0

Builds `8256c79` to `52e6020`, two gateways, on 32 shared cores at a load average of 60 to 400. Every run **passed at its first check**.

| Schedule | Validators | Runs | Records |
|---|---|---|---|
| The 16 faults at 20,000 records/s, in both beacon modes | 100 | 4 | 12,252,264 |
| `hostile` and `chaos`, each in both modes | 100 | 4 | 6,031,974 |
| Overload: the 16 faults on one shared core, and 150,000 records/s offered to one core | 100, 31 | 2 | 10,066,231 |
| 33 emulated power losses of all nodes, on a slow disk | 16, 100 | 2 | 1,017,296 |
| 60 kills of gateways and operators with draws in flight, most with deleted directories | 10 | 2 | 561,876 |
| 50 kills over 46,982 heights and 3,776 rounds on demand, so that the history is paged | 7 | 1 | 720,598 |
| A second checker, which draws and bets on each value as soon as an operator shows it. All 104 such draws were `late`. | 10, 31 | 3 | 349,424 |

After the last changes to the timers and fsyncs, `5c5ac53` passed the 16 faults (2,122,781 records), six emulated power losses of 100 validators, and the second checker.

**Power loss on one machine.** SIGKILL keeps volatile writes, so a preloaded library delayed each fsync by up to 80 ms, which also starts their
delegation, and recorded the end of the log that the fsync covered. After the kill, all or a random half of the later sectors were zeroed. Up to 94 of 100
validators lost bytes, and the first receipt came at most 2.4 s after `up` returned. As a control, zeroing 60 kB of fsynced bytes made `up` refuse to start.

**The request scanner.** Of 40,000 generated and mutated bodies, the gateway accepted the same 9,237 as a reference on Python's `json`, and returned their `data` unchanged.

**One miss, in a finding.** The roulette example's `tight_loop` got no `retry_storm` in 1 of 20 seeds, and in 4 of 6 runs at once on 16 shared cores. Its 24 tests
share one Node.js process, which needed 0.2 to 0.5 s for the 8 repeats of a key in the other 19 seeds, of the 0.9 s that the refusal lasts. The likely cause is that a starved process repeats
less often than a doubling backoff may. The attempts were not counted, and the threshold is unchanged.

## Release 0.5.0: snapshots, failover, retention, the controller and relays

The check was extended by someone who wrote none of the product's code. These promises had no check in a recorded history:

| Promise | Before | Now | Shown to fail by |
|---|---|---|---|
| `saved`, `agreement`, `integrity`, `refusals`, `proofs`, `leaders`, `draws`, `live`, `audit` | Checked | Also under overlapping faults | The earlier doctored histories and exports |
| `durable` | SIGKILL, which keeps unsynced writes | Also a shutdown of ext4 without its journal, on one machine and on each of several | `lost_write` |
| `idempotency` | Retries after a crash. Most large requests stayed at one gateway, and no client timed out. | Paused gateways, faults as short as a takeover, up to four gateways, timeouts from 16 ms | A request that is saved twice |
| `reads` | No filter, and each gateway's stream stayed there | Filtered pages in both orders, single draws, and a filtered stream that changes its node | A gap in each order, altered digests |
| `freshness` | Only a gateway's own receipts, so never a validator | Each restarted node's first answer must cover all gateways' earlier receipts | `stale_status_after_restart` |
| `beacon`: the `late` flag | Recomputed from the log, but never compared with what was public | A draw that was first sent after an operator had served its value must be `late` | `timely_draw_on_public_round` |
| `retention` | The age of each 410 | Also the directory's size, and 410s of descending pages | Doctored ages and sizes |
| `snapshot` | None | The record count of each, and a whole history on restored ones | A lost receipt, a changed flag |
| `controller` | A regression test without load | Changes of faults through every machine under load, and their effect on each gateway | A table of responses and states |

**A copy's history starts with the original's.** Attempts that ended before the snapshot keep their responses, those that overlap it become unknown, and later ones
are dropped. The unchanged checker then requires each earlier receipt, and each key once. The alternative, a comparison of two exports, would have needed its own rule for every
kind of retry. With `retain`, the retries' ages leave out the time between the snapshot and the restore. Before that, 420 of them got `retry_window_expired` and tested nothing.

**One wrong answer.** A descending page got 410 although two retained records matched its filter. Its scan had bounded a window by the start of the log, and a removal then cut that window.
A client that asks for a key's newest record would have concluded that none is left. It showed in one of the first five runs with `retain`. The scan now repeats such a step, and
`removal_during_the_scan_keeps_the_remaining_matches` failed before that. Neither feature had been released.

**Two mistakes of the checker.** It first required `from` to be removed for each 410, which is wrong for a descending page without any retained match. And it sent a `request_id` above the API's range.

**Directories of earlier releases.** The fixtures have a killed network only for 0.4.0. So 0.1.0 to 0.4.0 were each built from their commits, and ran 13 validators, two of them hostile, at 2,000 records/s
until a power loss. The current build resumed each directory, answered the retries, and lost power again. All four histories passed, with about 21,000 records each. For 0.1.0, the fields `forced` and
`late_unproven` were checked separately, since the checker has no model of that version's HTTP responses.

**Known issues.** Each regression test with `open_bug` still fails as expected, except the intermittent `test_emptied_gateway_with_full_disk_leaves_draw_pending`, which passed 5 times. Another test still shows its issue.

| Statement | Result |
|---|---|
| A record of 1 MiB, a request of 16 MiB | 200 at each limit, and 413 one byte above |
| A wiped gateway takes 8 s per million records on two busy cores | 3.0 to 3.1 s on two idle ones, which the page now says too |
| Resuming 1,000 validators takes about a minute | 31 s on 4 cores, and 8 s for the first launch; corrected |
| The supervisor grows by 30 to 70 bytes per draw | 46 MB after 1.2 million draws, and 28 MB with `retain` |
| With `retain`, `repeated_draw_id` covers 458,752 draws | A repeat after 458,000 was proven, and the forgotten ids were reported |
| After a power loss, an audit can exit with 2 | Once in 12 power losses. Each audit had every confirmed record. |
| A fault's `retry_window` applies on one gateway | 429 twice on gateway 0, then 200 on gateway 1 |
| A start reads the whole log, which a test still expected and no page said | True up to one segment; added |

Not tried: the statements about an hour of load, slow or shared disks, and real machines.

### Runs

All ran on 4 cores of a machine at a load average of up to 190, so the profiles ran in turn, or two at a time. Each row passed at its first check.

| Profile | Seeds, oldest build first | Newest build | Records per run | Time (s) |
|---|---|---|---|---|
| `full_size` | 8130, 8171, 8211 | `8d20f4c1` | 1.7 to 2.5 million | 179 to 261 |
| `learners` | 8110, 8123, 8170, 8210 | `8d20f4c1` | 437,000 to 623,000 | 165 to 214 |
| `relays` | 8114, 8143, 8220 | `8d20f4c1` | 158,000 to 206,000 | 135 to 180 |
| `machines` | 8121, 8144, 8200 | `3c5f97be` | 136,000 to 169,000 | 226 to 285 |
| `machines_with_relays` | 8113, 8131, 8202 | `3c5f97be` | 169,000 to 181,000 | 250 to 290 |
| `failover` | 8120, 8142, 8190 | `2e9ee0e2` | 157,000 to 176,000 | 176 to 220 |
| `failover_on_demand` | 8112, 8132 | `c9d037b9` | 163,000 to 165,000 | 143 to 152 |
| `retry_window` | 8111, 8140, 8201 | `3c5f97be` | 80,000 | 128 to 143 |
| `retained_size` | 8115, 8122, 8141, 8191 | `2e9ee0e2` | 168,000 to 175,000 | 126 to 145 |

The first run of `learners` had epochs of 8 heights, in which every validator votes. The profile now fixes them at 64. Further runs passed with 31 hostile validators of 100 and three gateways,
with three gateways on five machines with relays, and with several times as many filtered pages under `retain`.

**One run was stopped from outside.** With seed 8161, 52 validators and one gateway, the supervisor of `0e1651ad` stopped in order although the recorder had not asked it to, and logged no cause.
A snapshot of the stopped directory had every confirmed record, and the same seed then passed. Only a stop signal, a stop request or a removed lock file ended a supervisor without a message. Process ids wrapped about every
minute on that shared machine, and in that second a measurement script sent SIGTERM to the saved ids of two processes that had already exited. That is almost certainly the cause. The supervisor now logs why it stops.

The release's code passed all nine profiles side by side, with seeds 9301 to 9309, in 4 minutes on 32 cores. It also held all invariants in 100,000 new simulator seeds, from 20270110000.

## A wait that a silent validator could not end

`machines_with_relays` with seed 20278 waited in vain for the recovery of a replaced machine. One of its validators had `silent`, so it sent no request for a quorum's status, and stayed lost.
That is the behavior's purpose, and `c5d2634a` does the same on one machine after a wipe. The wait now leaves out the silent validators. Every other hostile one must still recover.
