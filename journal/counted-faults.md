# Counting request faults without stopping other requests

## The problem

A `count` must be exact across gateways, their crashes and the loss of their machines. So [the controller](controller.md) committed each change of a count, and the HTTP thread blocked meanwhile.
With commits of a second, [all writes stopped](bugs/counted-fault-delays-other-writes.md). A sole gateway kept its counts in memory to avoid that, and [lost them at a reboot](bugs/gateway-machine-reboot-resets-fault-count.md).

## The invariant

**A request waits for the controller only if it raises a counter itself, and the plan ends up with exactly the turns that requests have used.**

| Part | Why |
|---|---|
| The selection is asynchronous | No thread waits. A retry waits for the selection of its first attempt, which it would otherwise overtake. |
| Uncommitted turns count as taken | So request 201 of a `count` of 200 passes at once. |
| All turns that accumulate during a commit share the next | 200 turns take two commits, not 200. |
| A proposal has limits, not a version | With a version, a busy gateway would outdate every proposal of another. Now a proposal fails only when a limit is reached. |
| A proposal states all that its process has counted, with a sequence number | After a timeout, the gateway repeats its true total until the controller answers. A lost response used to lose one turn, and would now have lost a whole batch. |

## Options

| Option | Decision |
|---|---|
| Count at the holder of the write lease | Not built. The holder sees neither reads, streams nor writes without a key, and need not be a target. Its counts would be lost with its machine, so an exact count needs a replicated commit anyway. |
| Commit the counts in the log | Not built. It changes the format, and a fault could not count during an outage. |
| Give each gateway a part of the count | No. A client that uses one gateway would meet only that part. |
| Select first, and commit afterwards | Only for a sole target, which has no competitor: for its skipped requests, and while no controller answers. |

## Results

Five machines in network namespaces had two gateways, and each fsync of a supervisor was delayed by 300 ms. `refuse_write --count 200` met 200 writes/s for 10 s. Each column is one run on a busy host.

| | Before | After |
|---|---|---|
| Refused | 31 | 200, with a median of 1.8 s |
| Saved | 0; the other 1,969 had no answer after 40 s | 1,800, with a median of 85 ms, as without the fault, and a p99 of 2.8 s |

## Cost, and what remains

- Each gateway lets up to `count` requests wait, and only `count` of all are selected. The others pass late, which is the p99 above. With several targets, skipped requests wait too.
- On several machines, a request that is selected on a sole gateway now waits for one or two commits, or once for 10 s if the controller is silent. Its `once_per_kind` is limited to 1,000 kinds.
- A sole gateway that fails forgets the skips of its last commit, and the selections since the controller became unreachable.
- A gateway that fails between a commit and the use of its turns [returns them through its supervisor or its next process](bugs/crashed-gateway-loses-turns.md). With its machine it loses them, so the fault selects too few. [It still ends](bugs/exhausted-fault-stays-listed.md).
