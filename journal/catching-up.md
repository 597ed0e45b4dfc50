# Many validators that return together

The runs crash 33 of 100 validators for 60 s, under `bench --workload game` on 4 cores.

## Problem

Their return raised the p99 of single seconds to 1.3 s. I expected the shard repair, but that is paced, and the p99 was normal while it ran. The harm was done in the first 2 s:

| Cause | Evidence |
|---|---|
| A request for 1,024 blocks timed out after 30 or 240 ms, and was repeated to twice as many peers. Its timer also ran while the previous segment was being stored at nice 19. | 164 MB of responses, where 39 MB were needed |
| The sources read those segments on their voting threads, and each of the 67 was needed for the quorum. | The voting threads took 2.5 cores instead of 0.43. |
| A returning validator verified the certificate of every live proposal. | Pairings were a fifth of the voting threads' time. |
| It made its 100 handshakes at the launch's priority. | 1 core in the main threads |
| Once connected, it was no longer skipped as leader. | Gaps of 0.5 s |

## Changes

A sync of more than 256 blocks is bulk work. Its timeout is at least 1 s and starts after the storing, its source reads it on the main thread, and the validator
ignores proposals meanwhile. A restarted validator lowers its priority before it connects. Together these cut the responses to 46 MB and the worst second to 459 ms, in one run. They
were not timed one by one.

| Option | Verdict |
|---|---|
| Segments of 128 blocks, read on the voting thread | Two pairing checks per segment, and a hostile peer could make a leader do them more often. Not built. |
| Sending from the main thread too | A preempted thread would hold the lock of a connection that the leader needs. Not built. |
| The producer skips every validator that reconnects, for 2 s | Failed `crashed_standby_keeps_the_bounds`: after a quick restart a validator can lead at once. |
| **It skips one that has missed over 256 blocks** | Chosen. |
| A cache of payloads for the repair | About 70% of the gateway's part is reading each payload 33 times. That sets the repair's duration, not the latency. Not built. |

## Result

Three alternating runs of 80 s on a quiet machine, with the data on a disk that another network shared:

| | p99 of the worst second (ms) | p99 of the run (ms) | Longest gap (ms) |
|---|---|---|---|
| Before | 1,007, 812, 897 | 403, 486, 471 | 470, 367, 473 |
| After | 339, 243, 680 | 149, 132, 195 | 113, 128, 343 |

After an outage of 180 s, the worst three seconds had a p99 of 885, 1,070 and 540 ms before, and of 122, 207 and 200 ms after. Those are single runs on tmpfs on a shared machine, and other
changes to leaders and storage lie between them. Either way all 33 had their blocks within 3 s. The repair was then under a third done after 25 s.

The sync takes about 25 µs per block and validator, and the handshakes 0.8 core-seconds. So a return after 60 s needs 2.5 core-seconds, and fills the idle cores for about a second.
Low priorities do not make that free: the process starts run at the launch's priority, and the voters send the segments. The repair then takes 0.3 cores, at 3,400 heights a second.
