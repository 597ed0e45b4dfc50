# The `late` flag at its edges

[Cutoffs from operators](cutoffs-from-operators.md) has replaced the readings and the early rounds. The margin and [the last section](#what-no-design-removes) still hold.

## Problem

Reading the rules showed three gaps. None had appeared in a run.

1. The cutoff was the writer's clock with no margin. With one hostile operator, a second one that is 50 ms ahead makes a value known 50 ms early.
2. A gateway signs the header that covers a draw, sends it to the leader and crashes. Its successor's reading comes after the round. The leader, which by
   then knows the value, commits the first header or drops it, and so chooses the flag.
3. The manual promised the flag without its condition. Two operators that leak leave no trace in the log.

Stored chains had to keep their flags, so no rule for their headers could change.

## The margin

| Option | Why not, or why |
|---|---|
| The ledger adds a round to each cutoff | It changes stored flags, and makes most draws late: a round is named only 2 s ahead. |
| Every header states the round of 0.5 s from now | An idle gateway's header would precede the entry by 0.5 s, so the two would no longer share blocks. |
| **Only a reading that covers a draw does** | The gate refuses the same rounds, since a 422 is better than a draw that is certain to be late. |

The margin takes a quarter of the 2 s that a draw has to be saved. Synchronized clocks differ by much less, and a larger margin would flag draws on a loaded
core.

## The leader's choice

The first idea was to count the covering header only if a further timely header follows it. That moves the choice to the further header. It generalizes:
the flag is `late` with no message and timely with all of them, so some last message decides. A design can only choose whose message that is.

| Option | Why not, or why |
|---|---|
| A fence makes earlier uncovered draws late | The leader still chooses whether the covering header precedes the fence. |
| Send the header to all validators | 100 messages per block with a draw, and a hostile leader's turn can outlast the restart. |
| **The successor repeats the reading** | The two headers then say the same, so holding one changes nothing. |

The first version kept the reading in a file of the gateway, without an fsync. That left the choice after a power loss, a wipe and a takeover, and we
wrongly concluded that it had to remain there. On real processes, a draw that was saved 8 s before its round came back `late` after a wipe, once its covering
header was lost. With that header committed it is timely.

## Who else holds the reading

| Option | Why not, or why |
|---|---|
| An fsync of the gateway's file | It covers a power loss only. |
| Operators release a round only on a committed header, as on demand | The flag would need no clock at all. But the beacon would stop with the quorum, and a periodic one must not. |
| A covering header expires after some heights | Heights have no lower bound on their rate, so a leader can still hold it past the due time. |
| No takeover | The draws of an embedded client that has exited would stay pending for good. |
| A quorum of validators stores it | 200 messages and 100 fsyncs per reading, which is a second round of consensus for each block with a draw. |
| Operators hold a signed fence with the reading | It needs no new field, but one hostile operator could then stop a running gateway. |
| **Two operators store it before any header states it** | Six small messages per block with a draw, off the path of the batches. A draw needs two operators anyway. |

The operators form a replicated register. A writer sends its readings, each operator replies with all that it has durably, and the writer states what two
have, after it has merged the replies. A reading is signed, so an operator can hide one but not invent one. Two quorums may share only the hostile operator,
so a new process waits for the third reply, for at most 2 s. An operator writes at most twice a second, whatever the number of gateways.

A writer that takes over has to state another's reading, which a header's clock cannot express. Hence the header's `notice`. A header without one keeps
the old rule, so stored chains keep their flags. The field also replaced the repetition of old clocks, which had needed one commit per reading.

## While two operators are down

Draws then stay without a cutoff, one entry per batch, which the first version kept in one list. A review measured 90 batches per round, in wall time on a busy machine:

| Outage | The writer's work per input | One ledger's work for the cutoffs, in all |
|---|---|---|
| 10 minutes, one list, up to 256 cutoffs per header | 91 µs | 16 ms, in one block |
| 60 minutes | 399 µs | 152 ms, in five blocks |
| 60 minutes, a queue per writer, one cutoff per writer and header | Under 1 µs | 19 ms, in 1,025 blocks |

Each validator has two ledgers, so the first row would have put 3 s of CPU time of 100 validators into one block. The memory still grows during such an
outage, by 24 bytes per batch with a draw and ledger.

## An operator that replays old readings

An operator sees every signed reading, and a new process has no record of which are old. A review and an attack found two uses of that.

| Attack | Result | Fix |
|---|---|---|
| It answers a successor last, with the readings of 1,024 earlier rounds. | They filled the successor's set, which dropped the timely reading that both honest operators had sent. The cutoff was round 2,040 in place of 2,000, so the operator chose `late`. | A writer ignores the readings up to the height that the chain covers. One that is behind the chain cannot, so its set has no size limit, and it sends only the readings that its uncovered draws need. |
| It repeats such a list until the successor states its first cutoff. | Each update removed the covered readings, so each list cost up to 1,024 signature checks on the thread that sends the batches. | A reading on covered draws is skipped, and any other is verified once. |

By reading alone, these did not work: a false claim to have stored a reading, which counts for one operator only; a reading that only the liar has, which the
writer sends on to the others; and a delayed commit of a reservation, since any writer closes a saved draw's round after 3 s.

## Early rounds

One invariant replaces the separate rules for signers that are healed, paused, restarted or cut off: **no operator releases a value before its due time until two operators have
stored that round durably.** So any two replies that follow a draw's commit include every round that was public before it. A height that an operator knew when it listed a
round also precedes that operator's release, which exempts the draws up to it.

## What no design removes

Suppose that the gateway may lose its state at any time, that any one other node may be hostile or silent, and that a draw must resolve without those two. Order
the messages that follow the draw's commit. Let run `k` deliver the first `k` of them, wipe the gateway, and deliver nothing more until the value is public.

- Run 0 must end `late`, since it looks like a run in which the commit followed the due time.
- With all messages delivered, the run must end timely, or every draw would be late.
- Runs `k` and `k + 1` differ in one node. If that node then stays silent, nobody can tell them apart, so both can end with the same flag.

So in some run both flags are still possible when the value is public. The design puts that run where it is shortest, and takes it from the validators:

| State when the gateway is lost | Flag |
|---|---|
| Two honest operators have the reading | Fixed. So it is with one, if it answers the successor within 2 s of the others. |
| No operator has it, and the gateway's file is lost | Fixed: late if the round is due by the successor's reading. That is the safe answer. |
| Only a hostile or an unreachable operator has it | That operator's reply decides. The gateway sends to all three in one step, so this takes a loss between those sends, or a partition. |
| The gateway is cut off from two operators for 20 rounds, or until it has lost the write lease, and returns while another's takeover is uncommitted | The order of the two headers decides. |

Either flag is true in the last two rows, and the outcome is the same: a draw is timely only on a signed reading from before its round.

A third window opens if a draw has no cutoff when its round is due, one operator lists that round as early, another does not, and the third is unreachable for 2 s.
A gateway without state cannot tell a hostile claim from a true one that the unreachable operator shares. Waiting for that operator would stop all later draws of the gateway,
and ignoring the claim lets a draw on a known value pass. So the draw is late, and a hostile operator could choose that. No fault makes an operator send such a claim.
