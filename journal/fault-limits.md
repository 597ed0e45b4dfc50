# Keeping accepted faults within what the network tolerates

## Problem

Release 0.1.0 limited only hostile validators, and only per machine. Wiping 34 of 100, or 33 and then 33 more, ended a network
for good, and `chaos` got there by itself during a long outage. Rolling back all validators and the gateway lost 14 of 42
confirmed records, and `run` passed.

## Who counts as lost

| Option | Result |
|---|---|
| The targets of the wipes in force | Misses the time between `heal` and recovery, which is unbounded without a quorum. |
| Every validator that has not reported ready | Silent hostile validators may never do so, so `--hostile 33` would forbid any wipe. |
| Hostile and lost together at most `f` | That is the assumption of the safety argument, but it too forbids any wipe beside 33 hostile validators, and exceeding it stalls a network only until `heal`. |
| **Two counters per validator in the replicated plan** | The coordinator counts the loss before it takes effect; only the validator's own machine counts the recovery. Both only grow, so plans merge by maximum, and they outlast a launch. |

With 41 of 100 validators paused for 140 s under `chaos`, the lost count went 8, 15, 21, 25, 29. After the pause a write was saved
within 9 s, on a heavily loaded machine, and all recovered.

## Several machines

Asking a majority before a fault is not enough for the hostile limit, which lasts for the network's life: two coordinators can ask at
once, or one can be cut off before it has told anyone. So new hostile validators are first reserved, in a set that only grows, and the
fault starts once a majority holds exactly the set that the coordinator knows. A first round without a reservation keeps a
minority's refused request from using up the limit.

Wipes only ask a majority. A reserved loss would be cleared at once, by the machine that sees its validator healthy. Two
coordinators that both reach a majority within the same round trip can therefore still exceed that limit.

Choosing the least busy machine as coordinator exposed a race that the old choice had mostly won: a returning machine started a
gateway that another had adopted, which superseded the adopted one and was then stopped. Gateways now wait for a majority's plan.

## Detecting lost records

| Option | Result |
|---|---|
| Compare record counts | New records at the same positions hide a loss. |
| The gateway's report, once a second | Misses the last second before a crash, which is when the loss happens. |
| The gateway's log | It can be lost together with the validators'. |
| **The gateway sends the supervisor each block with records** | One short message per block. The last block of each gateway process goes into `history.json`, and the audit requires its hash in the chain. |

A block above the longest chain is not lost if enough validators hold its shards: its commit proof may have reached only the gateway.

## Rollbacks beside hostile validators

The two limits were separate, so `f` hostile validators and one rollback were accepted, which is `f + 1` that can vote twice. One
shared limit for all losses would also have refused a wipe beside `f` hostile validators. That is safe, because a wiped validator
knows of its loss and abstains, and the preset `hostile` would allow no disk fault at all. So only rollbacks share the hostile limit,
in either order of the two faults.

## An interrupted first launch

A node was recorded as started before its process ran. After Ctrl-C, 67 validators could have a directory while more than 33 had no
voting state yet, and those counted as lost. Writing all initial logs before the first start would add a hundred syncs to each launch.
Replacing every network that was never ready would lose a record that a client saved through a fixed port. Now the started nodes are
forgotten only if no node has reported a commit. A second race remained in 4 of 18 attempts: the next `up` counted the directories while
the interrupted one was still creating them. It now waits for that launch's lock.
