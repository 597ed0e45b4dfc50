# Rounds on demand and forced draws

## Problem

Each draw waited 3 to 5 s for its round, a seed did not repeat outcomes when the timing changed, and a test could not stage a jackpot. The
operators, the signatures, the lag and the audit had to stay real.

## Rounds on demand

The header of a batch with a draw closes its round. The gateway gives the operators the commit proof, and they release the round. The
writer's word alone would save them one check, but then a faulty writer could read a value and withhold the draw.

| Question | Rejected | Chosen |
|---|---|---|
| When a round stops taking draws | At its closure's commit. Draws in between would be late through no fault of the app. | When its first draw leaves the queue. The header closes it only with the last queued one. |
| `next_draw_round` | From the committed chain, which names a refused round for two blocks | From the gateway's queue |
| Who submits the entry | The leader alone, which a hostile one omits | Also the gateway, at once and in any batch |

A draw takes 8 blocks: 2 to save it, the entry, 4 of lag and 1 to commit. Paced, that is 500 ms on 100 validators, so the leader does not pace
them, and voters keep deferring their checks. It also skips the idle broadcast of its certificate, which would make every validator verify a
commit just as the round arrives. These changes were made together, and not timed apart.

Sequential draws, from the status request to `ready`, on a shared 32-core machine with a load average of 60 to 110. The 100 validators were
pinned to 4 cores that others also used, so the times are noisy.

| State | Network | Draws | Median | Maximum | Total |
|---|---|---|---|---|---|
| First version | 4 validators | 100 | 46 ms | 64 ms | 4.9 s |
| | 4 validators, 16 clients | 480 | 96 ms | 188 ms | 3.3 s; 196 refusals, none late |
| | 100 validators | 60 | 245 ms | 385 ms | 15.8 s |
| | 33 of them hostile | 60 | 256 ms | 11.7 s | 59.3 s |
| With a deadline for the lag blocks | 33 hostile, two seeds | 200 | 293, 261 ms | 646, 950 ms | 62.9, 58.6 s |
| With cheaper votes and the new validator loop | 4 validators, twice | 200 | 32, 32 ms | 97, 92 ms | 7.2, 6.8 s |
| | 33 hostile, two seeds | 150 | 269, 162 ms | 740, 613 ms | 46.5, 28.5 s |

In the last row a draw costs about 500 ms of CPU in all processes, which is 125 ms on 4 free cores. Runs in between, under more contention,
had medians of up to 130 ms on 4 validators and 670 ms on 100.

### What went wrong

- The median met its goal while 60 draws took a minute. The lag blocks carry no batch, so they had no work deadline. After two block intervals
  without a commit the gateway now sends an empty batch. Sending one for each lag block was rejected, as it would add blocks under honest leaders.
- Operators accepted frames of 1 KiB. A closure of one block and an empty child just fits, so every early test passed, and a longer proof left a
  draw pending for good. The first guesses, a race between operators and a lost entry, were wrong; an operator's log named the frame.

## Forced draws

Every reader must agree on which draw is forced, including validators, which hold no records.

| Option | Why not, or why |
|---|---|
| The gateway keeps the instruction and edits the draw | A restart loses it, and the edited text no longer matches the request's retries. |
| An instruction record, which readers match to the next draw | Each reader scans all draws in between, from shards on a validator, and a proof would have to show that there were none. It also shifts the app's positions. |
| Headers list the key of every draw | Exact, but 20,000 draws make a header of 700 kB for each validator. |
| **The instruction in a header, repeated by the writer in the draw's header** | The ledger needs headers only, and a draw's proof contains its own forcing. |

The cost is that two gateways may each apply one instruction to a concurrent draw. Counting only the first in the chain would make the second
one's proof false. The control API waits until every gateway has the instruction, so draws in sequence are exact.

The gateway first accepted the control token as a write token, to pass these requests on. That widened what the token does, and an access test
caught it; it now travels in a header of its own.

## Distant clients

A round stopped taking draws when its first draw left the queue. With 32 local clients that is every few milliseconds, so a client that needed 200 ms
from reading `next_draw_round` to its write got only 422 for 20 s.

| Option | Why not, or why |
|---|---|
| Give each reader of the status its own later round | A draw closes every round below its own, and a status read would change a seed's outcomes. |
| Close only the rounds that draws name | It changes the stored meaning of a header's clock. |
| Keep every round open for a fixed time | Each draw of a sequential test would wait for it, and on-demand rounds exist for that test. |
| **Keep rounds open for twice the lateness of a recent draw** | It costs nothing until a draw is late. The same client now gets one 422 and then its receipt. |

At first only a round that a draw had named had a lateness. Beside a client that named `next_draw_round + 1` in a loop, one with a delay of 150 ms
got 422 for all 36 draws. The skipped rounds now count as taken too, and it gets one 422 in 31.

Clients of another gateway still starved it: 36 of 36 attempts got 422, because that gateway never learned of the lateness.

| Option | Why not, or why |
|---|---|
| The gateway chooses the round at admission | The round is in the record's text, which decides the outcome and identifies a retry. |
| Offer the slow client a later round | Its draw closes the rounds below, so the other gateway's clients are refused in turn, and the two outbid each other. |
| Tell the other gateways directly, or through the operators | Gateways have no connections to each other, and the period has to be ordered with the closures. |
| **A `reservation` in the header** | Every writer reads every header already. It shares the `notice` that [the `late` flag](late-flag.md) needed. |

The period alone is not enough: the slow client's gateway would go on offering a round until its closure, and so with any part of the period left. The
reservation therefore also names the taken round, and the shared period starts at that header's commit. A gateway requests it only while another writer
takes rounds, so one gateway, or draws in sequence, pay nothing. With 4 validators and a delay of 150 ms, 1 or 2 of 36 attempts now get 422, and no saved draw is late.

A draw can now be saved before its round is closed, so a crash could leave it open for good. Any gateway that knows of the draw closes it after 3 s.

`withhold_round` told the operators before the admission, because on demand the commit releases the round. A draw that was then refused stranded other
keys' draws. Checking the rounds first leaves a race with the admission. The gateway now admits the draw, and holds the round open until the operators
have answered.

## Concurrent instructions

A lock was held until each instruction's commit, so that the next one counted it toward the size limit, and a batch ended at its first instruction. 200
calls took 12 to 20 s. The gateway now counts the instructions in flight, and a batch takes up to 128 KiB of them. With 100 validators on 4 cores they take 0.31, 0.42 and 0.42 s,
against 11.9 s before and 0.27 to 0.35 s for as many writes.

## A draw that newer rounds starved

An operator publishes only the highest round of a closure, and computes the others on request, 50 a second. It took the highest request first, and a request for a round
that it was already computing used a turn too. With four clients that drew without pause on 4 validators, a saved draw was still pending after 60 s in 3 of 4 runs.
Gateways' requests now go lowest first, and a computed round leaves the queue. The same test then passed 4 of 4 runs, in 18 s each.

That fixed the order, but not the rate. Beyond 16 waiting rounds each entry needs a preview, and with 100 validators previews pass about 3 entries a second, while
15 rounds close. So one short stall left a backlog that lasted as long as the load.

| Option | Why not, or why |
|---|---|
| Stop closing rounds during a backlog, so that draws share one | A seed's outcomes would depend on timing. |
| Delay the writes | Ordering would wait on the beacon. |
| No previews on demand | The end of a long outage would fill the blocks with unverified entries, even without draws. |
| **Each closed round exempts two old ones from the preview and the operators' pace** | The extra work is proportional to the draw load, and is none without it. |

The longest time from a receipt to `ready`, with a stall of 3 s at the start of 40 s of load. Debug builds, one run each, seven networks at once on 32 shared cores:

| Validators | Clients | Before | With the exemption from previews |
|---|---|---|---|
| 4 | 4 | 8.6 s | 5.3 s |
| 16 | 8 | 11.3 s | 4.1 s |
| 100 | 8 | 26.1 s | 7.6 s |
| 100 | 32 | 38.8 s, and the backlog outlasted the load | 9.0 s, and at most 1.1 s for draws from the 8th second on |
