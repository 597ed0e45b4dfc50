# Controlling one network on several machines

## Telling a replacement from a first launch

A fresh copy of a machine's directory looks the same in both cases. Treating a replacement as new lets its
validators vote twice. Treating a first launch as a replacement deadlocks, because recovery needs commits.

| Option | Why not |
|---|---|
| Ask whether the chain has blocks | A machine that is merely late would start with lost state. With 33 silent validators, the late ones are needed for the very commits that their recovery waits for. Votes also precede the first commit. |
| A barrier of all machines | One missing machine prevents the launch, although the others have a quorum. |
| A `--replace` flag | Forgetting it is unsafe. |
| **Register a random incarnation with a quorum** | Chosen. |

Each machine durably keeps the first incarnation that it hears for every other. A machine is new only if
machines with `n - f` validators, itself included, know no earlier one. Two such sets share more than `f`
validators, so a wrong answer needs more than `f` validators lost at once. A replacement copies the others'
records [from a majority](bugs/replacement-is-taken-for-first-launch.md), so machines can be replaced one after another.

### Registration of hundreds of machines

A rehearsal with 250 loopback hosts showed that a first launch was cubic in the machine count. Each machine called all others at once; each call
rewrote `history.json` durably on the supervisor's only thread and returned every incarnation; and an attempt below the quorum dropped its witnesses.
Extrapolated to 1,000 one-core machines, that is 10 to 20 s of CPU time on each, against timeouts of 2 and 10 s.

Now 64 calls run at a time, witnesses count across attempts, the calls of 50 ms share one write, and only a replacement or a late machine gets every
incarnation. Together, in one run each, that took the busier supervisors from 1.3 s of CPU time (release build) to 0.5 s (debug build), and from 8 to 10 MB
written to 1 MB. The changes were not measured apart. Stopping at the quorum would save a third of the calls, but leave fewer witnesses.

## Firing faults consistently

| Option | Why not |
|---|---|
| Each machine runs the seeded schedule on its wall clock | Clocks may be off by minutes, machines disagree on `leader`, and faults from the API still need distribution. |
| Machine 0 decides | It is one of the machines that tests destroy. |
| All-to-all gossip | 9,900 requests a second at 100 machines. |
| **The lowest reachable index decides and replicates the whole plan** | Chosen: one request per machine per second. |

The plan is a pure state machine with times on a clock that machines copy from the coordinator. Every
machine ends expired faults itself, so a partition cannot prolong a fault.

This is not consensus. Both sides of a partition between machines accept faults, and afterwards the plan with
more changes wins. The set of validators that were ever hostile is merged as a union, so the audit never takes
one of them for honest; but requests to both sides can together exceed `f`.

None of the rejected options was built. The design was tested with 4 machines on loopback addresses only.

## Keys

At first all keys derived from the seed, which every machine needs for the fault schedule, so any machine could
compute all keys. Always using a separate secret would break the rule that a seed fixes the beacon values, which
repeatable tests rely on. `init` now uses an unstored secret unless the user sets a seed.

## On real machines

Deriving the write token from the control token stopped every network off loopback: the control API was behind both guards, and one
request cannot carry both tokens. No test noticed, because loopback hosts need no write token. The regression test uses the host `127.1`,
which resolves to loopback but is not parsed as such.

With 100 one-core machines, machine 0 runs the gateway and the coordinator, and is overloaded. The supervisor took about 10% of its core and
the tunnel about 30% while it exchanged some 100 requests a second with no node running. Moving the gateway off the coordinator's machine is untried.

## Which plan wins after a partition

A plan's version was its count of changes. A minority retries a postponed wipe twice a second, so it outranked whatever the majority
did. Not counting retries would leave the same fault for repeating faults and commands. A count of changes that a majority has
acknowledged fails if the partition falls between that increment and its replication. The version now starts with the last time at
which its machine reached a majority, which stands still in a minority. This was found by reading, and is tested on the plan alone.

[One controller](controller.md) has replaced the registration, the merging of plans and the permits that this file describes.
