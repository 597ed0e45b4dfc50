# One job per crate, and one word per concept

## Problem

A design review of 0.4.0 found four crates with several jobs. The transport compiled a process's whole runtime and its HTTP client for five
types, the simulator compiled axum for the operator's state machine, and the Rust SDK compiled the Paxos of the fault plan. The code also
had two words for a view and for a producer.

## The splits

| Was | Is | Gain |
|---|---|---|
| `server` | `http` (connections, guard, metrics) and `server` (read routes, request trace) | The supervisor needs no read routes. |
| `node` | `directives` (faults and addresses), `directory` (the data directory) and `node` (the runtime) | The transport has 144 packages below it instead of 181. |
| `operator` | `operator-core` (the state machine) and `operator` (the process) | With the row above, the simulator has 185 instead of 235, and no axum, hyper or reqwest. |
| `control` | `scenario` (the language), `plan` (the state machine) and `control`. The replication is in `supervisor`, its only user. | The SDK compiles no Paxos. Otherwise only the boundaries, which Cargo now enforces. |

The counts are those of `cargo tree -e no-dev`. The SDK's rose from 248 to 252 and the embedded client's from 206 to 208, by the new crates themselves.

## Build time

More crates could have lengthened the chain of dependencies. These are one release build each of the workspace's own crates, on 6 cores of a busy machine.
The chain is computed from `cargo build --timings` for unlimited cores: each crate starts when the metadata of its dependencies exists.

| | Wall (s) | User CPU (s) | Start of `supervisor`, the last large crate, in the chain (s) |
|---|---|---|---|
| Before, `c4a3f3d5` | 93 | 503 | 13.5 |
| After, `7fd982d0` | 85 | 456 | 13.0 |

Unchanged crates were also about a tenth faster in the second build, so this shows no gain, and no cost beyond that noise. A clean build on 32 idle cores was not repeated.

## What was left, and why

- **The SDK still compiles the fault plan.** The review expected the split of `control` to end that. But a launcher refuses a scenario that could never become ready,
  with the file's line, before it starts a process, and that check builds the plan. Moving it into the supervisor would change the errors, to save 1 s of one core.
- **The audit, the snapshots and the search still compile `node`**, through `control`, whose launcher and API client use its HTTP client and process limits. They
  read a network's settings, and `settings`, `lock` and `control_client` refer to each other. All three are only ever built into the binary, which has `node` anyway.
- **`host_resolver` keeps tokio in `directives`.** The transport needs both.
- **Repeated code.** A search for runs of six equal lines found derive lists, constants and argument structs in these crates. The start of the supervisor and of the
  rendezvous share six lines of calls. `run_in_background` in `checkpoint` resembles the supervisor's `spawn_blocking` around `run_at_low_priority`, but a
  runtime waits for the second at its exit and not for the first. None was merged.

## Names

- A **view** was also a *turn*. The ordering crates and `docs/protocol.md` now say view. The reports, the audit and the benchmark print "turn", so their code keeps it.
- A **writer** is now only an entry of genesis, with its keys and MACs. The process that signs batches with them is a **producer**. Stored formats have both words and keep them.
- A test that this journal cites keeps its name.
