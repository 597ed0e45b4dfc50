# Limiting each peer's rate

## Problem

The poller gave every connection a turn in each pass, so no peer could starve another. But nothing bounded the turns. A
hostile validator could keep another's voting thread busy with messages that consensus ignores, with bytes, or with
reconnections, and consensus can only limit what has already been decrypted and decoded. In the simulator, 300 ignored
messages before each proposal delayed every vote.

A limit must not slow honest traffic, whose rates differ by orders of magnitude: 3 to some hundred blocks a second, shards
of 1,000,000 records/s, and repair at the speed of the decoder.

## Options

These were compared by calculation, for 100 validators. Only the last was built.

| Option | Why not |
|---|---|
| One fixed rate of messages | A leader needs up to 500 a second. At that rate 33 flooders send 1.1 million a second to the 67 others, which is several cores of the machine that they share. |
| A budget for all peers together | Hostile peers exhaust it, and honest messages wait. That was the cause of a stall in consensus. |
| Dropping what is above the limit | Finding the end of a frame needs its decryption, and a lost message costs a retransmission interval. |
| Credit for each message that the node sends to the peer | A request earns a reply, which earns the next request, so a flood clocks itself. |
| A higher limit for the current leader | The transport would have to know the leader, and a validator that lags would throttle the true one. |
| Charging the measured time of each message | Wall time includes preemption, so a busy machine throttles honest peers. The thread's CPU clock is a system call, and the simulator could not run the rule. |
| **A nominal share of a core, and a message rate that follows the blocks** | |

## Decision

[The rules](../crates/transport/README.md#rate-limits) are two token buckets per peer, and one for handshakes.

- **Work.** A leader sends to `n` peers from one thread, so it cannot give one of them more than 1/`n` of a core's output. The
  same share is therefore safe as a limit at any block rate and payload, and `f` peers together get a third of a core.
  Bytes first cost 1 ns, or 10 MB/s. A million incompressible records of 400 bytes a second need 12, so they cost half of that.
- **Messages.** That share is still 1,100 messages a second. Consensus needs one per block from a peer, so the second bucket
  refills with the blocks that the receiver stores, whether by vote or by sync. A peer cannot raise that rate without a quorum.
- **Shard transfers** are exempt from the second bucket. The fetcher asks the same 25 peers for each group of 512 KiB, so 100
  requests a second would cap a repair at 50 MB/s. The bytes served are charged to the requester as work instead. A hostile
  requester thus costs what an honest one in repair does; no rule can tell them apart.
- **A throttled socket leaves the poll set.** With edge-triggered polling, each arriving segment would still wake the process,
  and a peer can send one byte per segment. Reads and chunks are charged for the same reason.
- **Handshakes** are charged once the greeting has proved its sender, or anyone could spend an honest peer's budget. The accept
  and a few hashes before that point have no bound. They run on the main thread, at a third of the voting thread's weight.

## Limits

The costs are nominal. A message that wakes a process with cold caches takes several times 9 µs, and those beyond the limit,
which arrive in batches, take less. On a shared machine a hostile process can also just burn its own share of the cores.
