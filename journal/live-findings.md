# Findings from a running network

## Problem

Nodes appended the app's requests to files, and the audit at the end of `wildgate run` joined them with the log. Eight small apps showed
what that did:

| Fault | Cause |
|---|---|
| A stream consumer, or a look at the dashboard's log, hid `duplicate_write` | Any response with the record counted as the writer's read-back. |
| Any read from a validator hid `abandoned_write` | Validators did not record what they served, so the rule gave up. |
| After 64 MiB of observations the run passed | Every served position was an event. 1,000 streams took about 36 s. |
| `redraw` for two loot boxes, `bet_after_draw` for a lottery, `abandoned_write` during retries | The rules looked at the log, and not at what the app was still doing. |
| Nothing under `wildgate up` | The join needed a pass over the whole log. |

## Where the rules run

All options but the last were rejected on paper.

| Option | Why not |
|---|---|
| Keep the files, and run the pass on request | The first request after an hour at 20,000 records/s reads 72 million records, and the files still grow with the load. |
| Decide in each gateway | A crash fault erases the findings, and a retry or read-back through another gateway is invisible. |
| Send every read to the supervisor | 1,000 streams are thousands of events a second, although nearly no read concerns a lost write. |
| Send the nodes a list of positions to watch | The app can read through another gateway before the list arrives, and a stream delivers a record before its writer times out. |
| Nodes queue suspicions and summarize their readers; the supervisor asks about each suspicion | Chosen. |

A reader is a filter and a range of positions, so a stream or a pagination is one entry whatever it delivers, and a stream's whole cost is one
atomic store per chunk. Nodes keep readers for 60 s, which exceeds the 30 s that an attempt can wait. The supervisor asks once a second, over HTTP,
so other machines need no further mechanism. It asks a validator only after that validator's counter of direct reads has changed.

A lost write takes three inquiries: one brings the observation, one its records, and one its reads and copies. Most never get past the
first, because the retry's answer arrives with it. The records are read back from the log, so a waiting write holds none. The search for copies
decompresses each new block once for all unresolved writes, for 60 s.

Bets and draws are compared at their arrival. Following the log would have been uniform for all writers, but decompresses all of it
while any draw is pending, which under `bench`'s mixed workload is always. Only other writers' draws come from the log.

## The rules

Some correct and defective apps send the same requests. Where they do, the correct one wins.

| Question | Options | Choice |
|---|---|---|
| Does a delivered record resolve a lost write? | Yes; only if looked up | Yes for `abandoned_write`: confirming writes by a stream is a correct design. No for `duplicate_write`. |
| What is a lookup? | Any page; a page of a reader that does not follow the log | The second, or a polling consumer hides duplicates as a stream did. A reader follows the log after three polls that no lost write explains. The polls between a write's start and its record are explained, so an app may poll until it finds it. |
| What is a redraw? | Equal `data`; a first draw that the app stopped waiting for | The second. An attempt counter in `data` would hide a redraw, and two loot boxes can be equal. The price is that a timeout which leaves its wait running, as `Promise.race` does, now gives no finding. |
| When is a bet late? | Once the round is due; always; unless the draw is scheduled | The third. The first misses the example's defect on a healthy network, where the bet follows the draw by milliseconds. |
| When has the app stopped retrying? | A fixed time; a multiple of its own pauses | 1.2 s, just above the SDKs' longest pause, or three times the app's longest, which covers a doubling backoff with jitter. |
| Who repeated a refused request? | Equal bodies; the idempotency key; the connection | The key, or without one the connection. Equal bodies would blame 100 spectators who each wait correctly. A loop without a key that opens a connection per attempt is missed. |

A fault is named only if it selected the request, or if it delays all commits or rounds and covered half of the wait. A late bet on a draw that is
not overdue names none, and neither does a read from one validator.

Wrong at first:

- A poll counted only 20 ms after the last page, to exclude the empty page that ends a pagination. A loop without a pause then never polled.
- A redraw after a lost receipt vanished after a minute, when the resolved write was forgotten. The suspicion now keeps that fact.
- `wildgate bench` beside the app withdrew an `abandoned_write`, when it read the log back. Its reads are now internal.
- A gateway can notice a timed-out wait only after the second draw, which would hide the redraw. A wait that is not answered now counts as ending 0.5 s earlier.
- Each lost attempt got a task that waited for the commit. Retries during an outage have no bound, so only a first attempt has one.
- After `down`, the run sometimes noticed its command's SIGKILL before the supervisor's exit, and still said that the command had failed.
- A node reported its first 256 distinct direct reads. An app that compared later ones with a validator that it had not asked before got
  `unverified_read`, and a later unchecked read got none. Nodes now report every read, and the supervisor keeps one per node, resource and key.
- Nine concurrent requests with one key, which were all sent before the first refusal, were a `retry_storm`. Other connections now count after 0.1 s,
  so a loop with a connection per attempt is missed if its refusals end sooner. Tasks that share a pool send what a loop sends: 16 threads with one key that started
  over 0.6 s were a storm, and so were 125 calls of `get_status` a second. The SDKs always wait, so they now name themselves, and their requests do not count.
- An app that ignored a 504 and exited at once passed. Its requests equal those of an app that is stopped during its backoff, so the run is now inconclusive.
- A correct writer without idempotency keys, which read its key before and after each attempt, counted as a follower under `app-suite`, and its equal bets
  as duplicates. A refusal now explains the next poll, so does a new entry in any page of a pass, not only the first, and polls that start over must be three in a row.
- The 30 s after a gateway's restart, in which no bet is late, also applied to the launch of a resumed network, and so to the whole of a short suite.

## Measurements

The machine had a load of 90 to 190 on 32 cores, so CPU times are rough and wall times say little.

| What | Result |
|---|---|
| The example's seven defects and both correct games, under `app-hostile` on 7 validators, beside a stream consumer, the dashboard's requests and 20,000 records/s of another kind | 180 of 180 runs in 20 seeds had exactly their expected findings and failures. |
| The observer's CPU time per record, with 99% bets and 1% draws; the median of 12 passes of a million | 125 ns at first. About 25 ns, within a noise of 100 ns, after a prefix test for the kind and `foldhash` for the tables, which were not measured apart. Parsing takes 800 ns. |
| `wildgate findings` without a suspicion, idle or at 20,000 records/s | 10 to 20 ms |
| The same while the app may still retry a matching write | 1.25 s for one abandoned write, and 2.6 s while 5% of all responses are lost |
| The supervisor's anonymous memory at 20,000 records/s with 1,000 streams | 1.2 MB; 1.8 MB while 5% of the responses are lost; 7.5 MB after 12 s without a quorum, with a client timeout of 1 s |

Other traffic with the game's own kind, or with draws, takes the one-time faults of `app-hostile` before the game meets them. `app-suite` has them per key.

## Gaps that passed silently

| Gap | Now |
|---|---|
| A gateway's crash removed its undecided writes and draws, so that a lost answer invented no finding. The run then passed. | They stay. A later retry or read acquits them, and otherwise they count as unchecked. |
| For 30 s after a restart no bet was late. | Such a bet counts as unchecked. |
| Only the two gateways with a full copy read other writers' draws, since 60 copies would take the cores from ordering. | All do, within a budget that falls with the square of their number. A bet after a skipped batch counts as unchecked. |
| The audit took equal `data` for a redraw, which two loot boxes can have. | It needs an equal `id`. |

On a machine with a load of 500, 2 of 16 runs of the example had an `abandoned_write` for one of the last writes of its other traffic. The final inquiries can take
longer than the 1.2 s in which an app may retry, and that time counted although the app had exited. It no longer does.
