# Journal

One file per design decision: the problem, each option with its numbers, and what failed. An entry describes the code and the
machines of its time. The [docs](../README.md#documentation) describe the present product, and have the current figures.

## The decisions that shape the design

Read these first. The later sections list every entry by area, and the [bugs](#bugs) come last.

| Decision | Why |
|---|---|
| [Validators store shards, not copies](erasure-or-replication.md) | A copy per validator multiplies every byte by 100 on one runner's disk. |
| [Votes are aggregated on BN254](vote-scheme.md), and [most certificate checks are deferred](certificate-cost.md) | One pairing check per validator and block took nearly all the CPU time. |
| [The gateway times the leader](producer-deadline.md) | When each validator timed it, a coalition stopped commits for minutes, and busy machines deposed honest leaders. |
| [The chain's time comes from the writers](time-from-the-writers.md) | A leader that stated the time could choose old beacon rounds, and with them the next leaders. |
| [The operators decide whether a draw is late](cutoffs-from-operators.md) | Only they know what was public when. The gateway's clock needed a correction for each new case. |
| [One gateway at a time holds the write lease](write-lease.md) | With one index of keys per gateway, a retry on another gateway was saved twice. |
| [Findings are a pure function of a trace](trace-checker.md) | Inferring them online gave false verdicts. Where a correct and a defective app send the same requests, a finding is only suspected. |
| [`explore` tries one fault at a time](explore.md) | Presets reach only the first request of each kind, and a single fault needs almost no shrinking. |
| [Backups are snapshots](snapshots.md) | A launch cannot tell a torn copy from a loss, so repairing copies lost confirmed records. |
| [Logs are sealed in segments with checkpoints](segments-and-checkpoints.md) | Starts and recoveries took longer as the log grew, and nothing could be removed from it. |
| [One controller changes the faults, with a majority](controller.md) | No merge can keep two acknowledged changes that contradict each other. |
| [The supervisor is a process of its own](process-supervision.md) | A CI job can be killed at any moment, and must leave nothing behind. |
| [A deterministic simulator runs the production code](simulator.md) | The faults that break consensus need interleavings that real processes rarely reach. |

## Consensus

- [locks-and-backoff](locks-and-backoff.md): When a certificate locks, why the backoff has no bound, and each peer's budget of work
- [round-timing](round-timing.md): Timers that follow the machine, and why honest leaders were deposed on a busy one
- [comparison-with-peers](comparison-with-peers.md): Jolteon and Mysticeti with 100 validators on 4 cores
- [adapted-adversary](adapted-adversary.md): Attacks on the liveness rules, and what they found
- [producer-deadline](producer-deadline.md): Why the producer times the leader, and what each rule for speed gains
- [scarce-cores](scarce-cores.md): Why honest leaders were still deposed on saturated cores, and how a raised deadline comes down again
- [pacemaker-attack](pacemaker-attack.md): Coalitions against the producer-timed pacemaker, and what they broke
- [timeout-certificates](timeout-certificates.md): A stall of 12 s, and why timeout certificates are verified and fetched
- [consensus-trade-offs](consensus-trade-offs.md): What relays, fast skip, the work deadline, the epoch length and the block rate each gain
- [pacemaker-timers](pacemaker-timers.md): The first timers, and the cost of a view change
- [view-change-cost](view-change-cost.md): Taking pairing checks out of a change of leader
- [timers-across-machines](timers-across-machines.md): Timers that follow the round trip time
- [distant-sites-and-large-meshes](distant-sites-and-large-meshes.md): A standby leader against slow start, keepalive probes of a mesh, and the restart after a power loss; one-core leaders of 1,000 validators
- [batch-pacing](batch-pacing.md): When the producer seals a batch
- [leader-change-cost](leader-change-cost.md): Shorter failed turns, and changes of leader under overload, on slow disks and on full uplinks
- [routes-around-one-link](routes-around-one-link.md): A gateway that cannot reach the leader forwards its batches
- [round-timeout](round-timeout.md): Tighter deadlines for slow and failing leaders on scarce cores
- [staggered-checks](staggered-checks.md): Commit checks at different times, and the end of an epoch
- [probes-in-timely-rounds](probes-in-timely-rounds.md): A probe no longer delays a new leader's first rounds
- [postponed-checks](postponed-checks.md): Forged certificates no longer stall all validators at once
- [bursts-on-a-slow-core](bursts-on-a-slow-core.md): Which checks make blocks slow on a busy core, and how they feed each other
- [checks-after-hostile-turns](checks-after-hostile-turns.md): The pairing checks that all voters ran at once, and which of them could be dropped
- [delayed-probes](delayed-probes.md): Probes that wait before they leave

## The cost of a block

- [where-the-time-goes](where-the-time-goes.md): Each step of a record's latency and of a block's CPU time, against its floor
- [baseline](baseline.md): The first commit that ran the whole job, and its figures
- [certificate-cost](certificate-cost.md): Ways to avoid a pairing check per validator and block
- [signature-scheme](signature-scheme.md): The comparison of signature schemes that chose BLS
- [vote-scheme](vote-scheme.md): Votes on BN254, MACs for batches, and the trial of Ed25519 votes
- [validator-hot-path](validator-hot-path.md): The voting thread, priorities and the fixed link address
- [validator-resources](validator-resources.md): What is left in a validator's CPU time, memory, disk operations and launch
- [cost-of-a-vote](cost-of-a-vote.md): The cache lines of a vote, free lists and huge pages
- [block-overheads](block-overheads.md): Sealing, reports and delegated fsyncs, and a test of cold caches
- [scalar-curve](scalar-curve.md): Signatures and pairings on CPUs without AVX-512
- [curve-in-doubles](curve-in-doubles.md): BN254 with AVX2 and FMA
- [cpu-by-cause](cpu-by-cause.md): The validators' CPU time without AVX-512 by cause, and the periodic commit checks
- [sandboxes](sandboxes.md): Running under gVisor and with inherited process state
- [fsync-method](fsync-method.md): How a vote is made durable
- [fsync-offload](fsync-offload.md): Fsyncs in the kernel's workers, for 32 networks on one disk
- [allocator](allocator.md): The allocator and the release profile
- [peer-connections](peer-connections.md): Connecting 4,950 pairs of validators cheaply
- [peer-rate-limits](peer-rate-limits.md): Bounding what one peer can cost a node
- [learners](learners.md): Asking only a quorum and a margin for votes
- [block-interval](block-interval.md): The default interval for 1, 2 and 4 cores
- [game-traffic](game-traffic.md): Why game traffic was slow: draws on hot keys
- [many-networks](many-networks.md): 32 networks on 32 cores: sessions and the disk

## Storage and recovery

- [snapshots](snapshots.md): Why a launch no longer repairs copies, and how a directory is told from its copy
- [launch-evidence](launch-evidence.md): How a launch learns the last confirmed block from evidence that a copy cannot roll back
- [lock-domains](lock-domains.md): When a free lock proves nothing
- [erasure-or-replication](erasure-or-replication.md): Erasure coding against full replication, and the number of data shards
- [erasure-engine](erasure-engine.md): The erasure coder's memory and speed
- [validator-recovery](validator-recovery.md): Repair and reads beside voting
- [long-runs](long-runs.md): Latency and memory over 30 minutes under `chaos`
- [segments-and-checkpoints](segments-and-checkpoints.md): Sealed segments, starts and joins from a checkpoint
- [retention](retention.md): Keeping a data directory within a size
- [single-floor](single-floor.md): One floor in place of two, and how much less history a size holds
- [catching-up](catching-up.md): Many validators that return together

## Beacon and draws

- [cutoffs-from-operators](cutoffs-from-operators.md): The `late` flag from the operators' own logs
- [beacon-check-cost](beacon-check-cost.md): Where a round's check spends its time, and the BLS12-381 pairing with AVX-512 IFMA
- [beacon-hints](beacon-hints.md): A witness that replaces the final exponentiation in a round's check
- [background-bursts](background-bursts.md): What the end of an outage, sealing and old draws cost on one core
- [backlog-pace](backlog-pace.md): Draining a beacon backlog as fast as idle CPU time allows
- [beacon-load](beacon-load.md): Keeping backlogs, floods and each round's checks off the voting path
- [trust-in-signed-rounds](trust-in-signed-rounds.md): When an operator trusts its file, and the wrong flags that no design removes
- [rounds-after-a-restore](rounds-after-a-restore.md): A copy jumps to on-demand rounds that nobody has published
- [late-flag](late-flag.md): The clock margin, and a leader's choice after the loss of a gateway
- [beacon-operators](beacon-operators.md): Stateless operators, and a pool that verifies late
- [leader-grinding](leader-grinding.md): What a grinding leader gains under format version 1
- [time-from-the-writers](time-from-the-writers.md): Why format version 2 takes the chain's time from batch headers
- [on-demand-and-forced-draws](on-demand-and-forced-draws.md): Fast, repeatable and staged draws for tests

## Gateway and HTTP

- [write-lease](write-lease.md): One set of idempotency keys for all gateways
- [one-decision-per-write](one-decision-per-write.md): The same answers and faults through any gateway
- [removed-keys](removed-keys.md): Idempotency keys that outlive their records, and the age of an attempt
- [attempt-deadline](attempt-deadline.md): One rule for when an attempt may have outlived its key or its retry's refusal
- [read-failover](read-failover.md): How a client learns that its gateway is behind or cut off
- [sdk-failover](sdk-failover.md): When a client changes its gateway, and how it still reads its own writes
- [gateway-overload](gateway-overload.md): Recovering from a retry storm, and memory over long runs
- [gateway-per-record](gateway-per-record.md): The floor under the default load, a JSON scanner, and the tail at 50,000 writes/s
- [gateway-per-request](gateway-per-request.md): The cost of one write request
- [outside-the-votes](outside-the-votes.md): What the gateway, the supervisor and the readers cost, by cause
- [gateway-receipt-path](gateway-receipt-path.md): What happens between a commit and its receipt
- [gateway-throughput](gateway-throughput.md): Peak throughput, overload and single-record requests
- [idempotency-index](idempotency-index.md): Keeping millions of idempotency keys
- [many-gateways](many-gateways.md): Why 60 gateways saved nothing, and each writer's share
- [http-serving](http-serving.md): The HTTP server, its pages and its streams
- [bounded-readers](bounded-readers.md): Bounding the memory and CPU time of readers
- [filtered-reads](filtered-reads.md): The index for reads by `key` and `kind`
- [shared-scans](shared-scans.md): Serving thousands of filtered streams from one pass over the log
- [freshness](freshness.md): How a restarted validator proves that it has every confirmed record
- [load-shedding](load-shedding.md): Refusing writes under overload
- [cost-of-a-refusal](cost-of-a-refusal.md): Where the goodput of an overloaded core went
- [queue-limit](queue-limit.md): Why the limit on the backlog became a limit on the queue behind the window
- [cost-of-durability-fixes](cost-of-durability-fixes.md): What the fixes of losses cost the main job
- [gateway-game-load](gateway-game-load.md): The gateway under game traffic
- [gateway-one-core](gateway-one-core.md): The cost of a record in the gateway and the checker, on one core
- [wakeup-coalescing](wakeup-coalescing.md): Wake-ups that frequent writes share
- [reads-and-checks-cost](reads-and-checks-cost.md): The cost of everything beside consensus
- [validator-reads](validator-reads.md): What a read costs a validator
- [read-priorities](read-priorities.md): Reads on a busy core
- [prefix-and-descending-reads](prefix-and-descending-reads.md): `key_prefix` and `order=desc`

## Processes and machines

- [controller](controller.md): One controller with epochs, in place of merged plans
- [counted-faults](counted-faults.md): Exact counts of request faults that stop no other request
- [process-supervision](process-supervision.md): How processes start, and why they are certain to stop
- [idle-network](idle-network.md): The blocks, wake-ups and bytes of a network without load
- [launch-time](launch-time.md): From launch to the first saved record
- [network-identity](network-identity.md): How a command reaches its own network and no other
- [fault-limits](fault-limits.md): Keeping accepted faults within what the network tolerates
- [multi-machine-control](multi-machine-control.md): Controlling one network on several machines
- [thousand-validators](thousand-validators.md): 1,000 validators on 100 machines
- [thousand-validators-on-one-machine](thousand-validators-on-one-machine.md): Connections without a mesh: the dial window and the forecast of turns
- [relays](relays.md): Forwarding proposals, votes and probes through 31 of 1,000 validators
- [joining-machines](joining-machines.md): One command for a network on many machines, and Nomad
- [launch-on-many-machines](launch-on-many-machines.md): What made such a launch quadratic
- [where-the-time-goes-on-many-machines](where-the-time-goes-on-many-machines.md): Runs on 10 to 125 one-core machines, phase by phase
- [failed-turns-on-many-machines](failed-turns-on-many-machines.md): 1,000 validators on up to 498 machines, 20 networks at once, and what sets their p99
- [leaders-of-a-thousand](leaders-of-a-thousand.md): What fills a new leader of 1,000 validators, and what a fault command costs on hundreds of machines

## Testing an app

- [trace-checker](trace-checker.md): Findings as a pure function of a trace, proven or suspected
- [trace-recording](trace-recording.md): Recording and collecting that trace
- [explore](explore.md): Searching for an app's bugs, and when a timeout counts
- [equal-requests](equal-requests.md): Correct and defective apps that send the same requests
- [live-findings](live-findings.md): Findings from a running network, which other traffic neither hides nor invents
- [request-faults-and-findings](request-faults-and-findings.md): Faults that select requests, and findings about the app
- [test-suites](test-suites.md): Faults for every test of a suite, within its timeout
- [second-game](second-game.md): Two more games, written from the docs alone, against `app-hostile`
- [explore-timeouts](explore-timeouts.md): When the output of a failed run may or may not be a timeout
- [attribution](attribution.md): Which test has sent a request
- [established-verdicts](established-verdicts.md): Why a missing result is never a pass
- [run-exit-code](run-exit-code.md): The exit code of an inconclusive run
- [report-chart](report-chart.md): One server-side chart for the dashboard and the report
- [platform-fit](platform-fit.md): CommonJS, mapped ports, forks, process limits, licenses, and the dashboard's moving rows
- [sdk-design](sdk-design.md): Bulk writes, 64-bit integers, retries and process lifetime in the SDKs
- [csharp-sdk](csharp-sdk.md): A C# SDK on the standard library, and one set of conformance cases for all SDKs
- [build-time](build-time.md): The time of a build from source, and the packages
- [crate-layout](crate-layout.md): Which crates were split, what each split gains, and the words for a view and a producer
- [trace-assumptions](trace-assumptions.md): Facts that only the app knows, and why findings are proven without them
- [draw-history](draw-history.md): The ids and scopes of old draws, in sorted files
- [trace-cost](trace-cost.md): The trace's cost under game traffic
- [verdicts-over-seeds](verdicts-over-seeds.md): The examples and their defects on new seeds, under `run` and `explore`, and on overloaded cores
- [explore-on-new-apps](explore-on-new-apps.md): `explore` on 27 defects of two apps that it was not built for
- [read-lag](read-lag.md): The fault `lag_reads`

## Checking Wildgate

- [simulator](simulator.md): The simulator, and the faults that it found
- [simulator-cpu-model](simulator-cpu-model.md): The simulator's CPU model against real runs
- [history-check](history-check.md): Checking a recorded history with independent code
- [audit-and-export-format](audit-and-export-format.md): What an export is, and what the audit reads
- [export-checkpoints](export-checkpoints.md): Proving the checkpoint of an export
- [stored-votes](stored-votes.md): An audit after a power loss during a commit
- [bench-design](bench-design.md): How `bench` generates and checks load
- [fuzzing-and-review](fuzzing-and-review.md): Fuzzing the decoders, and what reading found instead
- [test-queue](test-queue.md): One queue for all tests, with weights, seeds and kept failures
- [chance-failures](chance-failures.md): Finding the races behind tests that rarely fail
- [contradictions](contradictions.md): Sixteen places where the documents contradicted each other, and their outcomes
- [weakened-tests](weakened-tests.md): A review of the fault tests that became easier, and the two defects that they hid
- [manual](manual.md): The structure of the manual, its generated references, and a trial by a new reader

## Bugs

[`bugs/`](bugs) has one file per bug: who found it, how it showed, its cause, its fix with the cost, and its test. Each file is named for its
symptom, so search the names and the text, as in `git grep -il 'power loss' journal/bugs`.
