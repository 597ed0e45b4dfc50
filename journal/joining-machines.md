# One command for a network on many machines

## The problem

A spread network needed `init`, a copy of one directory to each machine, and `up --host` there. So `run` could not use one, a killed job left it running,
and two networks on one fleet collided on port 7400. Unless a figure is given, the options below were rejected by reasoning, not built.

## Who hands out the shares

| Option | Assessment |
|---|---|
| The `run` process itself | After SIGKILL nobody removes the scheduler's job, and `up --detach` needs a second code path. |
| The first machine that joins | It is a machine that tests destroy, and it would need every key for a replacement. |
| **A child of the launcher, in the supervisor's place** | Chosen. It speaks the supervisor's pipe protocol, so `run`, `bench`, `up --detach` and the Rust SDK needed no branch for it. |

The first plan was to run `init` and send each `net/HOST`. But that writes the genesis and the descriptor once per machine, with several fsyncs each, which is quadratic.
The rendezvous instead stores one file, compresses the common part once, and adds each machine's keys. Only `--from` goes through files.
`join` then does what `up --host` does, so the controller alone decides whether an empty directory is a replacement. No new rule was needed for that.

## Weak tokens

The transport uses Noise with a pre-shared key. With a hash of the token as that key, one recorded handshake lets anyone test tokens offline, and CI variables are often `test`.

| Option | Assessment |
|---|---|
| A minimum length | It refuses harmless local use, and accepts 32 equal letters. |
| Argon2 | It only slows the search, and costs each of 1,000 small machines time and memory. |
| **SPAKE2, whose output is the Noise key** | Chosen. A guess needs a connection to a side with the token. The rendezvous checks 50 wrong ones a second, and `join` exits at the first. |

The `spake2` crate has had no independent audit. The limit is shared by all connections, so a flood of wrong tokens delays the honest machines.
The control API is still plain HTTP: this protects the keys, and not the control token once it is in use.

## Ports

Every machine must know every address before any node starts, and a restarted machine must get its ports back.

| Option | Assessment |
|---|---|
| The kernel's free ports, as on one machine | After a reboot, an outgoing connection may have one. Each machine would also need a table of all ports. |
| One range for the whole network, which the rendezvous negotiates | 20 networks that start at once on overlapping machines need rounds of retries. |
| The scheduler's ports | They are not consecutive, and `join` must work without a scheduler. |
| **Each machine picks its own range, below the ephemeral ports** | Chosen. The placement has one base port per machine. |

The supervisor binds the TCP ports some time after `join` has chosen them. Lock files would not be shared by containers on the host's network, so `join` holds one UDP port per 16 TCP ports.
A program other than Wildgate can still take a port in between; the launch then fails and names it.

## When a machine stops

A closed connection followed by a refused one means that the rendezvous has exited, and the machine stops at once. A refusal alone is not enough: a partition by `REJECT` rules looks the same,
and a temporary network's machines would delete their data. Silence gets a minute, after which the nodes stop and the data stays. TCP keepalives detect it, so the rendezvous runs no timer per machine.

A second `join` with a connected host is either a mistake or a machine that has rebooted. If the newest won, a typo would stop a live machine. So it waits 10 s, in which a dead connection ends, and is then refused.

## Nomad

The launcher calls the HTTP API, so the runner needs no `nomad` binary; the price is no TLS, which the binary's HTTP client lacks. A batch job ends by itself when its tasks exit with 0, which covers a runner that is killed whole.
Rescheduling is off, because a machine's address is fixed. Nomad places a job's tasks one by one, so two launches on a nearly full cluster can each hold half and time out.

The tests' agents run as an unprivileged user, in a network namespace with no route. So Nomad's memory limits, ACLs, namespaces and the loss of a client were not exercised.

## Measurements

Release build, all machines on loopback addresses of 3 cores of a shared virtual machine, with the data on its disk. There is no network, and SIGKILL stands for a power loss, so these are rehearsals.

| Case | Result |
|---|---|
| `scripts/measure-machines 100-on-10`, 5 s of load, three runs | First receipt after 1.89, 1.97 and 1.99 s |
| 100 validators on 4 Nomad clients, three runs | First receipt after 2.05, 2.16 and 2.18 s |
| `lose-controller`, `lose-leader`, 20 s of load, one run each | Longest gap 113 and 329 ms; all 1,000,000 records saved |
| `20-networks-on-4`, with 8 validators and 200 records/s each | All passed. First receipts after 3 to 21 s; p99 from 0.1 to 4.3 s |

In the last row I suspected the 15 s for which the first controller waits for the others. The logs of a second run refuted that: each network was ready at most 1.5 s after its last machine had joined,
and the rest was Nomad starting 80 tasks on those cores.
