# 1,000 validators on one machine

Figures are from one shared 8-core virtual machine, at 20,000 records/s. One machine has no mesh.

## Launch

The first record took 76 s with the preset `hostile`, and 100 s without faults. The suspect was the handshakes of each new
leader. But the kernel had 968,000 sockets, and in the second run 1.4 million: the processes start over several seconds, their
timers expired, and the timeouts that they then broadcast built the whole mesh, many pairs twice. X25519 was 30% of all samples.
The new pacemaker sends a timeout to seven peers. That alone gave 10 s, and 100,000 sockets after a minute.

## Resuming

A restarted validator needs the status of a quorum, so a restart of all needs most of the mesh under any pacemaker. Each dialed its
999 peers at once, which is about 19 s of its share of the cores, and so before it had accepted any of theirs. Every pair connected
twice (1.95 million sockets), and the launch failed after 120 s.

Now a window admits 8,000/`n` first dials at a time, in ring order, and a dial is skipped if the peer has connected meanwhile or
its messages have expired. The network resumed in 54 s with 900,000 sockets. The window replaces the fixed pace of the mesh, which
would have made a single validator's restart take 13 s. A slot expires after 250 ms and a leader's dials pass the window, or paused
peers could hold up a proposal. The rest is 450,000 handshakes at about 0.9 ms of CPU time each. A status query that needs no
connection to each peer would remove them, and was not built.

## A new leader's connections

A new leader took 0.5 to 1.2 s for its first block, against 0.2 s for a later one, and the producer's first deadline is shorter than
that. In one run the first leader of each of five epochs was deposed. Two changes were measured together:

- **The descriptor table** is reserved at start. In a process with threads, each doubling waits for an RCU grace period.
- **A forecast.** A validator dials all when it is next in the schedule, or among the first two of the next epoch. That was
  [once rejected](thousand-validators.md) because the schedule is unknown until the epoch ends. But it is decided `beacon_lag` blocks earlier, and a hint needs no
  commit, so the uncommitted blocks give about six blocks of notice.

| Seed, `hostile`, 60 s | 2 | 3 | 4 |
|---|---|---|---|
| p99 before, in s (timeout certificates) | 4.0 (10), 3.9 (8) | 4.1 (10) | 2.9 (6) |
| After | 1.9 (3) | 2.8 (10) | 1.9 (5) |

Three more seeds gave 2.5, 2.2 and 2.3 s with later commits, each with three honest leaders deposed, and a first record after 13 to
16 s. A first block now mostly takes 0.15 to 0.4 s. The connections are not closed, so a run of hours approaches the mesh.

## Not built

- **A handshake without ephemeral keys** would save about a fifth of a connection's CPU time, and is no Noise pattern.
- **Handshakes on several threads** for a leader. The forecast takes them off its path instead.
- **A tree for proposals and votes.** A block takes 0.15 to 0.2 s here, most of it the followers' own CPU time, which a tree does
  not reduce. The p99 is set by failed turns.
