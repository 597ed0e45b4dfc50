# One controller for the faults of several machines

## The problem

In 0.4.0, every side of a partition elected a coordinator and acknowledged changes. When the sides met, one plan replaced the other, and
further mechanisms tried to save what the loser had promised: a list of ended faults, pending ends for rebooted machines, fault ids with one residue
per machine, reservations for the fault limits, permits for gateways, and clients that repeated each end on every side.
Seven known bugs remained. Each fix had added a rule to the merge. No merge can keep two acknowledged changes that contradict each other.

The coordinator also sent the whole plan to every machine each second, on a new connection, and a first launch made every machine call every other.

**Invariant: a change is applied and acknowledged only after machines with more than half of the validators have stored it.**

## Options

| Option | Assessment |
|---|---|
| Keep merging, and fix the seven cases | Two of them, the even partitions, need a change to be refused. |
| `openraft` with 3 to 5 voters | The voters are machines that tests destroy: losing three would stop `heal` while 997 of 1,000 run. Raft also assumes that a voter keeps its disk, and the plan still has to reach all other machines. It was ruled out on paper, after a check that it builds. |
| A fixed controller | Its loss is the most common test of all. |
| **Paxos on the whole plan, weighted by validators** | Chosen. The plan is one small value, so there is no log, no snapshot and no catch-up. Whenever the validators have a quorum, their machines have a majority. |

The protocol is `crates/control/src/replication`, about 550 lines without IO or a clock. `crates/supervisor/src/controller` adds connections and timeouts,
on which only liveness depends.

## Where the first design changed

- **No tie-break.** The design let exactly half count as a majority if it included validator 0. But a controller that reaches only that one machine then keeps
  its role, although three other machines of four could serve everyone. Half of the validators commit no block anyway.
- **No registration.** The design kept it for the first launch. But the plan must list which incarnation of a machine votes, so it also knows whether a machine has run before.
  Only a new network has no voters. Its first proposals need a quorum of the validators, and a value follows only after the voters are on a quorum.
  A launch now takes a number of messages that is linear in the machines.
- **The membership stays small.** A list of 1,000 incarnations would add 25 kB to each of 1,000 messages per change. An admission of generation 0 is dropped once its machine
  has learned of it, so only replacements and machines that have never started take space.
- **A probe precedes each election,** so a machine that returns from a minority has no higher epoch with which to depose the controller.
- **The plan has files of its own.** `history.json` is replaced by a rename, which fails on a full disk, and `test_failed_heal_takes_effect_later` demands that faults end there.
  Two preallocated files are overwritten in turn, with one `fdatasync`. A single machine writes neither: its restart is always a new launch.
- **Keeping the plan only in memory** would save that write. But if two of three machines have a change, one reboots and the other is lost, the remaining majority would not know of it.
  `test_change_survives_reboot_of_its_only_reachable_holder` is that case.
- **A heartbeat is no proof of the present.** A frozen machine finds old requests in its socket. So each request repeats the id of the machine's last response, and only a recent
  id lets a gateway start. That one rule replaced the permits and the checks for a successor.
- **A flag instead of a revision for stopped gateways.** With a revision, every change would stall requests for a round trip, and forever if the supervisor stopped
  in between. The flag is raised only when `waitid` shows the process stopped. Validators and operators have no barrier: a command without a `duration` waits 10 s for them, and names their machine.
- **Shared counts are in the plan.** The design had the controller grant selections from memory, which a takeover would have lost. A gateway now proposes the new counts with the version
  that it has read. This also runs on one machine, which removed the file lock that a stopped gateway could hold. The price is a commit per counted request, during which one HTTP thread blocks.

## The seeded test

`no_committed_change_is_lost_and_a_healed_network_commits` runs 400 seeds on 7 placements in 4 s: 68,000 commits in 25,000 epochs, with 34,000 replacements, and with partitions,
full disks, reboots, and lost, late and repeated messages. It was written before the supervisor's part.

- It found one defect of liveness. A machine outside the probed majority could have promised a higher epoch, and the next campaign did not exceed it.
- It also showed a limit. A replaced directory that is started again counts its own stale vote. Beside a second replacement, "all machines have answered" then loses a change.
  So such a directory counts as a lost one, and the manual says to keep it off.
- My first model of "intact" was wrong: it took a stale commit message as proof of an admission, and reported a loss that was beyond the fault limit.

Of 12 deliberate defects in the protocol, it found 11, such as half as a majority (seed 0), a vote before the admission is committed (seed 3), and first voters that are only on a majority (seed 365).
It cannot find a missing witness for a sole validator host, because it never replaces that host. `test_replaced_validator_host_forks_network` covers that.

## What the processes showed

- A deferred wipe of 1 ms expired during the commit that resolved it, so its record still said "disks unchanged". A fault that is new to a machine is now applied once if it has expired less than 1 s ago.
- The controller keeps its role when a less busy machine starts later. A handover would interrupt commands for no gain in safety.

## Measurements

All machines were loopback hosts on 4 cores of a host whose other cores were overloaded, in single runs. The new code was a development build
(`opt-level = 1`, with debug assertions) and 0.4.0 a release build, so the comparison is rough and favors 0.4.0. Above 40 machines, only 5 had nodes: the others were extra
gateway hosts in `settings.json`, which get every heartbeat and plan but report no status.

| | 40, 0.4.0 | 40, now | 250, 0.4.0 | 250, now | 1,000, now |
|---|---|---|---|---|---|
| Launch until ready | 2.3 s | 1.9 s | 15.2 s | 6.9 s | 117 s, of which 112 s to start the supervisors |
| Controller's CPU time while idle | 16 ms/s | 61 ms/s | 69 ms/s | 146 ms/s | 120 ms/s |
| Start of a fault, median of 5 | 112 ms | 46 ms | 718 ms | 371 ms | not measured |
| Controller's CPU time per command | 33 ms | 15 ms | 184 ms | 120 ms | |
| A command after SIGKILL of the controller | 0.11 s | 0.10 s | 1.0 s | 0.84 s | |

The idle cost no longer grows above 100 machines, but it is higher below: a small network has two heartbeats a second instead of one, and the controller also collects each machine's
trace, on new connections. A profile at 40 machines showed nothing but those requests. The trace's rate was limited to 200 machines a second before the run with 1,000.
That launch needed one election. A fault then started there, but four commands did not finish before the run's time limit, about 35 s later. The 1,000 supervisors
shared 4 cores and one disk, and whether that explains it is not known. An earlier attempt also reached its limit during a command, and a later one, on a busier host,
had not started all supervisors after 215 s.

On one machine with 16 validators, three alternating runs gave 380, 435 and 489 ms for `up` with 0.4.0, and 491, 487 and 401 ms now. The start and the end of a fault together
took 8.7, 10.9 and 13.7 ms with 0.4.0, and 7.5, 9.2 and 9.0 ms now.

## The review

A second reader checked the protocol and its IO, and found no lost or doubled change. `test_controller_history.py` records the responses to four clients while the controller is isolated,
rebooted, replaced and killed, and compares the final faults with them. Directories that the binary of 0.4.0 had written on four machines, with a hostile validator, a replacement and an
adopted gateway, resumed with all three, after `down` and after SIGKILL. Two defects were in the gateway's use of the shared counts:

- **A waiting request delayed the next commit.** It held a borrow of the gateway's faults, so the main thread could not install the directive of the previous commit. The machine waited
  250 ms for that acknowledgement, and the next proposal waited behind it on the link. The selection now copies the matching faults first. The table has 70 reads under a `count` of 60 on two gateways.
- **A failed commit disabled every counted fault of that gateway for 10 s,** also one that the returned controller had just acknowledged. Now it disables no later fault.

| Machines, clients | 0.4.0 (release build, inexact) | Before | After |
|---|---|---|---|
| 2, 1 | 0.33 s | 5.9 s | 0.94 s |
| 2, 8 | 0.11 s | 34.7 s | 1.07 s |
| 4, 8 | 0.16 s | 13.8 s | 1.08 s |

These are single runs on a loaded host. What remains is one commit per counted request, in series.

Of 22 further deliberate defects in the protocol, the seeded test found 17. It missed a response after a failed write, because its reboots kept the acceptor's memory; they now keep only
what was stored, and it finds that one. The other four are the missing witness above, a first election that does not wait for slow machines, which matters only beyond the fault limit,
and two ways of using a late response that look harmless.

The seeded model of the fault limits had gone with the merging of plans. `plan/tests/fault_limits.rs` replaces it, and adds replaced machines and deferred losses.

## Limits

- A minority cannot end a fault that has no `duration`. Two machines with equally many validators both have to run.
- With as many validators on replaced or unstarted machines as on the others, no machine is admitted until all answer.
- Without a controller, a counted fault on several gateways selects nothing. [A later entry](counted-faults.md) has replaced the blocking proposals.
- Each commit sends the whole plan to every machine. A counted fault on several gateways of 1,000 machines is therefore slow.

[A later profile](launch-on-many-machines.md#fault-commands) has the likely cause of the slow commands on 1,000 loopback hosts.
