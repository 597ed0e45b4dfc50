# Sixty gateways saved nothing

100 validators and 60 gateways on 4 cores, with 5,000 records/s offered. The machine was shared (load average 35
to 130 on 32 threads), so these are single noisy runs.

## The cause

I guessed that each gateway's fetch and verification of all payloads was the cause. It was not the first one:
no record was ever committed, so nothing was fetched. The counters of 12 s showed a congestion collapse.

| In 12 s | Before | After, one gateway writes | After, all 60 write |
|---|---|---|---|
| Committed heights | 2 | about 160 | about 27 |
| Progress requests | 241,000 | 350 to 2,600 | 20,000 |
| Beacon entries submitted | 237 | 1 | 7 |
| Announcements | 52,000 | 11,500 to 15,000 | 63,000 |
| Write latency | no receipt | p50 0.15 s | p50 2 to 3 s |

1. One late block made every gateway poll, and each widened its poll to all validators. Answering took the
   validators' cores, at a lower priority than the gateways', so the next block was late too.
2. Each gateway then submitted each overdue beacon round. A block takes one entry, so a round needed 60 blocks,
   and the work deadline of those batches deposed every leader. The backlog grew faster than it could drain.
3. Each gateway checked each commit proof: 60 x 2 pairing checks x 16 blocks/s is 2.4 cores.
4. Each gateway fetched every payload from 25 validators. With 20 gateways that was 1,000 requests/s.

The rebuilt consensus core, with its bounded checks and uncapped timers, did not help by itself: 217,000 polls and
no commit.

## The rules

All of them scale with the writer's index, so they need no coordination and do not change the first gateway.

| Step | Result |
|---|---|
| Narrower and rarer polls, entries held back, proofs verified together, fetches only for readers | One writing gateway works. With all 60 writing, commits stopped again: 246,000 announcements, and 30,000 shard requests. |
| And spaced batches, one in flight, later announcements, and no background fetch of a gateway's own blocks | All 60 work. |

With the later, cheaper rounds, the first two gateways saw a p50 of 0.2 to 0.5 s while all 60 wrote.

The first four rules were not measured one by one. The 30,000 requests came from keeping each gateway's own blocks
complete: a block is stored whole, so a gateway with one batch in it fetched the other writers' batches too.

## Not built

- A share that follows the number of active writers would let gateway 59 be fast when it writes alone. It starts
  wrong, because a burst from all gateways precedes the commits that would reveal it.
- Entries held for a time, not for a number of commits: after a stall, all 60 would be due at once.
