# Relays for 1,000 validators

## Problem

In a star, a leader of 1,000 validators sends 999 proposals and receives over 900 votes per block, and a gateway as many per probe. On 125 one-core machines a packet costs
about 70 µs, most of it outside the process. The leader's machine was saturated, a round took 250 ms, and after one change of leader the network never caught up: p50 1.6 s, p99 19 s.
[The earlier runs](distant-sites-and-large-meshes.md) had found the same. [The crate's page](../crates/relay/README.md) has the rules that were built.

## Method

"Simulated" figures give each process a core of its own, and charge 150 µs per message and 4 µs per KiB at each end:

```sh
cargo run --release -p wildgate-simulator --example load -- --load hostile --validators 1000 --core-count 1100 \
  --costs message=150,message_kibibyte=4 --block-interval-ms 150 --duration-s 40 --seed-count 4 --relays
```

That model has no handshakes, and no validators that share a core. The real runs have both; they are 30 or 45 s of the preset `hostile` at 20,000 records/s, on 125 one-core machines.

## The first design, and what was left out

The first design had 16 groups with three relays each, and drew all of them again after a failed attempt. Retries were part of consensus and of the producer.

| Part of it | Built instead | Why |
|---|---|---|
| Three relays per group | One | A bare round on real machines took 24 ms with one, and 63 ms with three. Three copies also triple the leader's bytes. |
| A new draw after a failed attempt | Each member without a reply moves to another group | A model had rejected one relay per group: when relays are replaced for missing votes, hostile members can unseat honest relays, and every block needs four attempts. Moving the member needs no verdict on the relay, and an honest pair stays together. |
| Retries only without a quorum | The second attempt always follows | Otherwise the 32 members of one silent relay would fetch every block from the leader, and repair its shards. |
| Attempt numbers on envelopes, and retry timers in consensus and in the producer | The layer matches replies to broadcasts by their content | Each state machine needs one query: whether it still lacks a quorum. |
| Direct retries as ordinary messages | The member is its own relay | The origin keeps only ciphertexts, and copies are removed in one place. |
| Empty bundles that make the next leader's relays dial their members | Fixed home groups that stay connected | A relay would have to forward for validators that do not lead, and a leader that follows failed turns has no time for it. The groups are public, but their relays are not. |
| The star from eight failed views until a commit | Until that view's first certificate | The rule then needs no state, and an epoch after a partition does not run on the star. |
| Block and shards as separate fields of a bundle | The longest common prefix of the encodings | It serves every kind of message. |

## Steps

Simulated, in ms, one value per seed:

| Step | Interval | p50 | p99 |
|---|---|---|---|
| Star | 250 | 1,387, 1,382, 1,313 | 2,053, 1,947, 2,062 |
| Relays for proposals, votes, probes, timeout certificates and previews | 250 | 458, 457, 469 | 778, 717, 1,208 |
| The same | 150 | 287, 293, 289, 286 | 364, 809, 549, 447 |
| The same | 100 | 205, 205, 203, 203 | 537, 530, 254, 258 |

**Refusals.** The traces then showed an honest leader deposed after a turn of `invalid_signatures`: 942 validators showed it a deferred certificate, and it repeated its proposal to each, all
directly. The gateway also sent 1,000 backlog notices in each long gap. Both now use relays. With 333 validators of one behavior and epochs of 12 blocks, two seeds each:

| Behavior | p99 before | p99 after | Honest leaders deposed, before and after |
|---|---|---|---|
| `invalid_signatures` | 1,733, 1,990 | 759, 940 | 10, 2 |
| `flood_certificates` | 1,693, 1,492 | 1,137, 913 | 29, 23 |
| `hide_block` | 1,278, 1,425 | 1,269, 1,245 | 0, 0 |
| `split_views` | 1,359, 1,721 | 1,263, 1,557 | 0, 0 |

**Connections.** The first version assumed a mesh, which 125 machines could not open in time. Without one, each new leader still dialed all 999 validators, and each relay its 31 members. A first
round then took 440 to 540 ms instead of 20, and two honest leaders in a row were deposed. The simulator cannot show that. Home groups, and a leader that dials only its relays, remove those
handshakes. Rule L2 was spread over 8 s in the same commit, because one second without a proposal would make 1,000 validators dial the leader; it was not measured by itself.

**Changes of leader.** With a turn's first quorum now 50 to 130 ms into its view, honest leaders still failed, because their machine was full for the first 300 ms. At most changes of epoch, rule S6 made all 1,000
validators dial the new leader. Rule S7 answered each of 20 `timeout_flood` validators up to 999 times per view. Both rules now apply at one validator in 64. The first design's longer first deadline had been
left out, because the simulator deposed no honest leader without it; that was wrong for shared cores, and it is now one interval later. The three changes were measured only together.

Real runs, one each, in ms:

| Build | Interval | Epoch (blocks) | Seed | p50 | p99 | Timeout certificates; for honest leaders |
|---|---|---|---|---|---|---|
| Star | 250 | 64 | | 1,600 | 19,000 | Not recorded; 2 |
| The first version of relays | 250 | 64 | 1 | 475 | 4,325 | 5; 2 |
| The same | 150 | 64 | 1 | 310 | 620 | 0; 0 |
| With refusals and home groups | 150 | 64 | 2 | 301 | 936 | 5; 1 |
| The same | 150 | 16 | 1 | 332 | 1,365 | 19; 12 |
| With the changes of leader, on other machines | 150 | 64 | 1, 2, 3 | 305, 313, 305 | 461, 1,734, 832 | 0, 5, 4; 0, 2, 3 |
| The same | 150 | 16 | 1 | 359 | 1,833 | 14; 7 |

A turn's first proposal now leaves 30 to 85 ms into its view, instead of up to 270 ms. But these runs show no gain in the p99 from the last three changes, and one seed of three misses the goal of 1 s.

**Blocks out of order.** That seed's gap began with an honest leader that got 186 direct requests for blocks within 0.6 s, many of them from four home groups. The likely cause: when a group moves, the next block
takes the new route at once, while the one before it waits for its own retry timeout. A move now sends all of a member's open blocks in order. A test of the layer reproduces the disorder, but the simulator has no
slow relays and shows no gain (p99 508 and 500 ms). [On real machines](failed-turns-on-many-machines.md), six runs with it stayed below 1 s, but the disorder remains.

**A restart of all validators** collapsed in the simulator, with eight validators per core and 70 µs per message. Each validator repeated its status requests every 0.4 s, while the first ones were still
queued. 500 validators sent 4.95 million requests and needed 26 s for four blocks, and 1,000 committed fewer in 30 s. With a repeat after 1 s, 500 validators needed 3.5 s, and with 1.6 s they needed 2.0 s and no
repeat; 1,000 needed 3.0 s with 3.2 s. The interval is now 4 ms per validator.

**Members that never reply.** About 40 validators of the preset send no vote. They moved with every block, and each move can cost a handshake. They now move at every 16th block, unless the
quorum is missing. That was not measured by itself.

## Hostile relays

Simulated p99 in ms, with 333 hostile validators, an interval of 150 ms, epochs of 32 blocks, 30 s and three seeds. No honest leader was deposed in any of these runs.

| Behaviors | Relays from the signers | Relays from all validators |
|---|---|---|
| The preset | 435, 544, 402 | 438, 542, 408 |
| `silent` | 601, 372, 348 | 872, 609, 379 |
| `faulty_relay` | 394, 393, 361 | 391, 410, 388 |
| `faulty_relay` and `stall_leader` | 908, 549, 394 | 1,023, 690, 416 |

The right column is an experiment, and shows what a coalition gains if it gets into the certificates in proportion to its size. A hostile leader can make half of its last certificate's
signers hostile, which was not run.

## 100 validators keep the star

On one machine, two cores each, side by side, with 33 hostile validators and an interval of 70 ms, for 15 s and three seeds:

| | CPU per block (ms) | p50 (ms) | p99 (ms) |
|---|---|---|---|
| Star | 22.5, 23.6, 22.1 | 120, 120, 119 | 156, 156, 155 |
| Relays | 30.3, 31.3, 32.7 | 125, 125, 140 | 164, 164, 216 |

Part of that is the [learners](learners.md), which relays turn off: one lost group would use up their margin. Without relays, the layer does not exist, and a driver tests one `Option` per message.

## What remains direct

| Traffic | Cost at 1,000 validators | Why it stays |
|---|---|---|
| A restarted validator's status requests | 999 handshakes, and 500,000 after a restart of all | Each validator would be an origin, so any hostile one could multiply its traffic. The replies remain a million messages. |
| Timeouts to the gateway after an invalid proposal | Up to 1,000 packets for the gateway | They answer no broadcast, so nothing would retry them. |
| The operators' values | 1,000 sends per operator and round | Operators have no layer. |
| A large block, above about 7 MiB of payload | As in the star | Its cost is bytes, which relays do not save the leader. |

Three leaders of the last real runs also spent 150 to 177 ms of CPU time in one step before their second proposal. The guess is the search for invalid shares; it was not profiled.

A coalition of 333 with `flood_certificates` still deposes honest leaders. It sends each about 2,000 direct messages a second, within the rate limits.
