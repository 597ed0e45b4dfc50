# The `late` flag at its edges

## Problem

Reading the rules showed three gaps. None had appeared in a run.

1. The cutoff was the writer's clock with no margin. With one hostile operator, a second one that is 50 ms ahead makes a value known 50 ms early.
2. A gateway signs the header that covers a draw, sends it to the leader and crashes. Its successor's reading comes after the round. The leader, which by
   then knows the value, commits the first header or drops it, and so chooses the flag.
3. The manual promised the flag without its condition. Two operators that leak leave no trace in the log.

Stored chains had to keep their flags, so no rule of the ledger could change. Both fixes are in what a writer states.

## The margin

| Option | Why not, or why |
|---|---|
| The ledger adds a round to each cutoff | It changes stored flags, and makes most draws late: a round is named only 2 s ahead. |
| Every header states the round of 0.5 s from now | An idle gateway's header would precede the entry by 0.5 s, so the two would no longer share blocks. |
| **Only a header that covers a draw does** | The gate refuses the same rounds, since a 422 is better than a draw that is certain to be late. |

The margin takes a quarter of the 2 s that a draw has to be saved. Synchronized clocks differ by much less, and a larger margin would flag draws on a loaded
core.

## The leader's choice

The first idea was to count the covering header only if a further timely header follows it. That moves the choice to the further header. It generalizes:
the flag is `late` with no message and timely with all of them, so some last message decides, and a leader can hold that one.

| Option | Why not, or why |
|---|---|
| A fence makes earlier uncovered draws late | The leader still chooses whether the covering header precedes the fence. |
| Send the header to all validators | 100 messages per block with a draw, and a hostile leader's turn can outlast the restart. |
| **The successor repeats the reading** | The two headers then say the same, so holding one changes nothing. |

The reading is written to a file before the header leaves, in one system call. An fsync would put a disk write on the path of every batch that follows a
draw. So the choice remains after a power loss or a wipe, and when another gateway takes over. By the argument above it must remain whenever the reading is
lost. Either flag is then true, and the outcome is the same.
