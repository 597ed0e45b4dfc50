# Time from the writers

## Problem

In format version 1 the beacon state followed `proposer_time_ms`, which no voter may check, because no voting rule reads a clock.

| Symptom | How it showed |
|---|---|
| Hostile leaders kept the schedule | After an hour of downtime, 10 grinders of 31 led 200 of 200 epochs, by committing an old round with a matching time. |
| `missing` under a healthy beacon | 33 leaders with clocks an hour off made 192 of 514 heights `missing`. |
| `late` missed late draws | It compared a draw with its round's entry. Without a quorum, 6 of 6 draws were saved after their round was public, and ahead of that entry. |
| A retry became a new draw | After a gateway's crash the retry got 422, so a leader that held the first attempt chose between two outcomes. |

Writers are trusted with the records already, so each batch header now carries its writer's clock.
[Formats](../docs/formats.md#beacon-state) has the rules. The options below were compared by reasoning unless they have a number.

## The chain's clock

| Option | Why not, or why |
|---|---|
| Voters bound the leader's time | A voting rule would read a clock, and a drifting machine would stop commits. |
| The maximum of all headers | One reading an hour ahead would show `missing` for an hour. |
| **The last header** | A wrong reading lasts until the next header. A stale header of a dead writer does the same. |

The shown round never decreases and is never above the clock, so an old round seeds nothing and a far-future one hides nothing. In the
simulator the grinders above lead 38% of the epochs; their fair share is 32%. The test that `grind_schedule` gains turns at the default
period then failed, at 0.33 to 0.37 against a bound of 0.4: a turn seldom spans a new round. It now uses a period of 1 s.

## What covers a draw

A draw is timely if a clock that was read after its commit was still before its round.

The first plan had each header name the writer's highest verified *batch*, made a draw late if a fence came first, and made it late after any
header 20 rounds on. With the highest verified *height* instead, every header is a true statement about all earlier draws, and the
special results go:

- A successor of a crashed gateway covers the draw like its predecessor would have. The fence rule would have marked a draw late that was saved
  seconds before its round. It also protected nothing: a clock that steps back across a restart misleads a retry with `allow_late` equally.
- Any writer could cover any draw, with no state per writer. Rejected: one writer with a slow clock would clear `late` for all, and a leader could
  choose whose reading counts. Another writer counts only 20 rounds later, and its round is then an ordinary cutoff.

Cutoffs are stored as runs of positions. One entry per batch with a draw would have been about 1.4 MB per hour and ledger under load.

## A clock that steps back

The writer's round never decreases within a process. That left a gap: after a step back *and* a restart, a round that had been public but was
skipped by the chain was accepted again. The floor is now also the candidate, which takes two operators and a writer to raise. The chain's
clock would not do as a floor, since a restart must be able to undo one gateway's wrong reading. The price is that after all clocks of a machine
jump ahead and back, draws wait until the time has caught up. Their rounds were public, so the only alternative is that all of them are late.

## Idle cost

Sixty idle seconds, one run each:

| Network | Heights | Bytes in a validator's log | Bytes in a gateway's log |
|---|---|---|---|
| Version 1, 100 validators | 161 | 71 kB | 63 kB |
| Version 2, 100 validators | 190 | 93 kB | 209 kB |
| Version 2, 10 validators and 20 gateways | 193 | 91 kB | 93 kB |

A writer skips its empty batch if the chain has the round, and waits `period * sqrt(index / writers)` to find out, so 20 gateways sent about one
batch per round. A linear stagger would leave 47 ms between 64 writers, less than a commit. The header arrives just before the round's entry,
which costs 1.5 blocks per round. Sending it a block later would save those, but heights would show each value two idle seconds later.
Most of the gateway's increase is the shard tree of each empty batch.

## Encoding

Blocks are decoded in storage, the transport and proofs, none of which has a genesis at hand. Bit 15 of `producer` therefore marks a header
with the new fields, and validation compares that with genesis. `Block` is unchanged, so `proposer_time_ms` remains, unused. Version 1 costs
one five-line rule in the ledger, because a missing clock gives cutoff 0, which is its old rule for `late`.

## Verified answers

`signer_count` could be a forged certificate's claim. Checking every certificate on a read costs 1.2 s per page of 1,000 heights on each node.
But a quorum has signed every committed block or a descendant, so only a claim above the quorum is checked, once.

The audit parsed `{"status": "missing", "round": 7}` as `missing`, since Serde ignores the fields of a unit variant. Refusing unknown fields in
the API types would break older SDKs on newer gateways, so each chain line must instead equal its own serialization, and a draw has a type
of its own in exports.

The audit held a whole batch's lines and outcomes: 2.5 GiB for 20,000 large draws. It now works in chunks of 256 KiB. For 20,000 draws of 10,000
values in one batch, an export of 748 MiB, with 4 threads on a busy machine:

| Command | Peak memory | Time |
|---|---|---|
| `audit` of the directory | 36 MiB | 5.7 s; 10.2 s while one thread computed a batch's outcomes |
| `export` | 36 MiB | 12.5 s |
| `audit` of the export | 69 MiB | 8 to 10 s |
