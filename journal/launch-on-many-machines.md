# What made a launch on many machines quadratic

## The problem

0.4.0 took 69 s to launch 1,000 validators on 125 loopback hosts, and did not start on 125 real ones. On 1,000 loopback hosts, [no fault command finished](controller.md#measurements).

All figures here are from release builds, on 3 cores of a shared virtual machine with the data in memory, for `up --machines` with the machines already waiting.
Each process's CPU time came from `/proc`, and packet filter counters gave the connections to the control ports and to the validators.

| Machines, validators | 30, 60 | 60, 120 | 125, 250 |
|---|---|---|---|
| Until ready | 2.1 s | 4.9 s | 26.9 s |
| Connections | 2,975 | 9,868 | 54,901 |
| CPU time of the validators | 1.9 s | 5.9 s | 46.6 s |
| CPU time of the supervisors | 2.1 s | 6.3 s | 28.5 s |

## The causes

My first guess was the mesh, since X25519 led the profile. But 250 validators on loopback hosts open none. My second was that all the extra connections were elections; they were in one run (31,669), but mostly they were not.

1. **Every validator queried a quorum.** A [late machine](bugs/late-machine-serves-stale-reads.md) must not answer reads before it has caught up, and a machine could not tell whether it was late. So each first start on
   several machines was treated as a restart: 927,000 status requests on 51,000 connections, for 250 validators. That is the cost of [resuming 1,000 validators](thousand-validators-on-one-machine.md), 54 s, and so very likely the 69 s.
2. **Every supervisor verified every proof of possession,** 90 ms at 250 validators. One machine skips that for a genesis that it has just generated, and now so does one that has joined.
3. **Many machines campaigned.** One that got no answer from the 8 best-ranked machines within a second probed all machines itself, which delayed those answers further.
4. **Each heartbeat rebuilt the descriptor** of all nodes several times, only to compare it with the stored one.

## Knowing that a machine is not late

| Option | Assessment |
|---|---|
| Trust the controller's confirmed height | It is up to a heartbeat old. |
| Hold the gateways back until all machines have started their nodes | A missing machine then needs a timeout, after which the question is the same. |
| Use the machine's incarnation in the first membership | It survives a restart, after which the machine may be late. |
| **Echo a random id of the supervisor's process** | Chosen. The controller returns the ids that it had when it proposed the network's first plan. No node runs before that plan, so such a supervisor precedes every receipt. |

A machine that starts after the first election still queries. So the rendezvous starts the first controller last, and the others wait for it instead of announcing themselves.
For `up --host`, which has no such order, only the 8 best-ranked machines campaign at their start.

## Each change by itself

250 validators on 125 machines, in three alternating rounds of one build, in which a variable restored each old behavior.

| Build | Until ready (s) | Connections to control ports | To validators |
|---|---|---|---|
| **All changes** | **3.8, 4.3, 4.1** | 380, 266, 252 | 1,507, 1,523, 1,521 |
| With the queries | 16.9, 17.7, 22.2 | 2,764, 1,233, 3,306 | 51,057, 52,563, 52,702 |
| With the verification | 8.3, 8.8, 7.2 | 252, 382, 394 | 1,776, 1,648, 1,996 |
| Without the controller starting last | 4.9, 4.9, 4.3 | 1,552, 2,165, 2,173 | 2,050, 1,573, 1,916 |
| Without that, and with every machine a candidate | 4.9, 7.5, 4.7 | 3,857, 13,549, 7,661 | 1,803, 3,203, 1,908 |
| With the descriptor rebuilt | 4.7, 5.1, 4.4 | 260, 254, 256 | 1,536, 1,649, 1,695 |
| None of the changes | 20.9, 28.7, 21.1 | 3,708, 6,667, 6,299 | 51,441, 53,595, 51,855 |

What remains is about 11 core-seconds, or 90 ms per machine with its two validators. 100 validators on 10 machines went from 2.55 s, in one run, to 1.6 to 1.9 s.

## Fault commands

A command is linear in the machines: it took 0.10, 0.24 and 0.45 s on 30, 60 and 125. But an idle supervisor used 9 ms of CPU time a second. The heartbeats thin out above 100 machines, but even a third of that
would be 3 of the 4 cores that the 1,000 supervisors shared, and a command would add 6 to 8 core-seconds. So that run was probably just saturated, which real machines would not be. It was not repeated.

Without the rebuilt descriptor, in one run each, an idle supervisor uses 3.4 ms a second instead of 6.0, and a command 2.7 ms per machine instead of 8.1. Both differences grow with the validators.

## What is still quadratic

None of this was run with more than 125 machines or 250 validators.

- **A resume, a launch with `--from`, and the machines that `up --host` starts after the first election** still query a quorum. So does every restart.
- **The mesh.** 1,000 validators on 125 real machines open it before their first block, and wait up to 15 s for it: 8,000 handshakes per machine, at an estimated 0.45 ms each plus the network's cost per packet.
  If that misses 20 s, lower `MAX_MESH_SOCKET_COUNT` first. Loopback hosts count as one machine, so no rehearsal shows this.
- **The genesis** goes to every machine from the one rendezvous, and a machine from `init` still verifies it.
- **A client that finds no majority** on its first machine asks all of them, and each then campaigns.
