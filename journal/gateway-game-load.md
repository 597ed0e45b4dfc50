# The gateway under game traffic

The load is 20,000 records/s of 355 bytes in 1,500 requests/s, a quarter of them draws, on 100 validators of which 33 are hostile. On one core the gateway took a quarter of that core.

## The floor

| Work | Unit cost, with warm caches | Cores |
|---|---|---|
| One `recv` and one `send` per request | 22 µs ([measured earlier](gateway-per-request.md)) | 0.033 |
| Validation and canonical text | 0.45 µs per record, and 0.2 µs more per draw | 0.010 |
| SHA-256 of the leaf | 0.33 µs per record | 0.007 |
| zstd | 1.6 ns per byte | 0.011 |
| The erasure code, and SHA-256 of the shards and of the trees | 1 µs per record | 0.020 |
| Sending the payload, 100 MACs, the log and the indexes | Estimate | 0.010 |
| One pairing check per commit | From a profile | 0.003 on one core, 0.010 on four |
| Total | | 0.09 to 0.10 |

A profile of the whole core gave these thousandths of a core: page faults 35, `send` 35, zstd 28, JSON 25, SHA-256 20, the allocator 15, copies 12 and `TCP_INFO` 8. The rest is flat.
Profiling only the gateway's process overstated its context switches several times, since each switch then reprograms the sampling timer.

## Each lever

Unless stated, figures are gateway cores on one core of a busy machine, with the variants side by side.

| Change | By itself | Kept |
|---|---|---|
| A loaded gateway keeps its arenas' free tops, and is trimmed every 30 s and not every 4 | Page faults in a run of 9 s: 41,000 to 56,000 before, and 12,000 to 15,000 afterwards | Yes |
| Draws, kinds and keys without Serde | Serde had about 0.009 cores in the profile. The same code serves reads of draws. | Yes |
| Both, with the trace's cheaper summaries | 0.307, 0.314, 0.270 to 0.267, 0.262, 0.217 | |
| The leader gets only the payload, also on one machine | The client's thread, sealing and the leader together, over the followers' time: 0.64, 0.66, 0.65 to 0.61, 0.63, 0.64, which is about 0.008 cores. The gateway's peak at 250,000 records/s on 4 cores: 313, 321, 279 to 233, 277, 242 MiB. | Yes |
| Polls of draws bypass hyper | 19.8 to 8.7 kB per waiting poll, beside 3.8 kB per connection | Yes |
| SHA-256 of 16 messages at once with AVX-512 | 327 to 266 ns per record in a loop, where I expected a third of the time. Alternating two messages with the SHA instructions gave 31 instead of 41 ns per block. Either is about 0.005 cores. | No: 130 lines of intrinsics |
| Sealing on the client's thread | From the seal to the send on 3 cores: 2.3 to 2.15 ms. No CPU time is saved, and one seal blocked that thread for 144 ms during a change of leader. | No |
| The HTTP thread sleeps 10 ms before it waits | Wake-ups fall from 800 to 100 a second, and the thread from 0.14 to 0.12. Every request waits 5 ms more. | No |
| zstd with a hash table of 2^12 entries | 6 to 17% faster at the same ratio, in a loop over these records | No: it fits one workload |

I first blamed sealing on the client's thread for a p50 of 360 instead of 240 ms. A trace showed a slow hostile leader for a whole epoch of those short runs.
Under an honest leader each batch left 1 to 5 ms before its proposal, so the pacing has nothing left to give.

The erasure code's tables are now in the binary. Each validator would otherwise compute 384 KiB in its first turn as leader, which was the [reason](leader-change-cost.md#a-full-uplink) for sending all shards on one machine.

## Result

Alternating runs against `a498dd29` on a quiet machine. They include the changes to the trace and to the handover.

| Case | Before | After |
|---|---|---|
| 1 core: gateway cores | 0.250, 0.227, 0.224 | 0.187, 0.193, 0.207 |
| 1 core: the gateway's peak in MiB | 49, 42, 41 | 38, 37, 39 |
| 4 cores: gateway cores | 0.322, 0.307, 0.298 | 0.293, 0.278, 0.301 |
| 4 cores with a peak of 100,000 records/s: gateway cores; MiB | 0.78, 0.74, 0.72; 86, 85, 118 | 0.66, 0.67, 0.70; 72, 64, 65 |

That is twice the floor on one core, and three times on four. The distance is in the HTTP thread, which wakes for nearly every request with cold caches, and takes 90 to 115 µs for one that
takes about 40 µs when warm. Only fewer wake-ups would close it, and they cost latency unless the thread knows when the next batch is sealed.

Other shapes on one core of a busy machine, with one pair of `bench` runs of 10 s each: `draws` went from 0.210 to 0.192 gateway cores, and 400 records/s of 20 kB from 0.135 to 0.120.
4,000 single writes/s stayed at 0.25. The p99 was 40 to 75 ms higher in each pair, which single runs of that length cannot tell from their hostile turns.
