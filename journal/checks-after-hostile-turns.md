# Pairing checks after a hostile turn

## Problem

With 33 validators of `hide_block`, `invalid_signatures` or `split_views` on 4 cores, the p99 was 140 to 310 ms, against about 60 for other behaviors. `invalid_signatures` also
got up to 12 honest leaders deposed in 20 s. The cause was unmeasured.

## Method

A temporary patch wrote one line per input of each validator and of the producer: the sender, the message, the pairing checks with their results, and the output. A script merged them on one clock.
The runs had AVX-512 off, so a check took about 1.1 ms, and one by each of 100 validators 28 ms of 4 cores. The data was on tmpfs, and other work shared the host.

A failed turn itself took 41 to 50 ms under these behaviors, as under others. The difference was in its honest successor, which often needed 72 to 309 ms for a commit instead of 20 to 25, with 170 to 645 checks instead of 6.
The fsyncs were not traced: each vote and each probe reply has one, so a replaced proposal adds 100.

## Causes and changes

The last column has the checks that a change removes from a traced incident. The changes were not timed one by one.

| Cause | Change | Own gain |
|---|---|---|
| A leader replaced a refused first proposal after 10 ms, although its votes were arriving and took 13 to 18 ms. Only hostile validators had refused. | Arriving votes extend that time, up to three times. | 165 checks and a round, in two of three `hide_block` turns |
| After a replacement, a voter's last vote was for the replaced block, so it verified the certificate for its vote before that. | It defers the certificate of a sibling of its last vote. | 33 to 97 |
| The failed leader had forged the certificate of the successor's parent. The valid one differed, so all verified it. | A voter defers another leader's certificate for its highest deferred block. | 96 |
| A voter that lacked only the parent also verified the commit proof in the response. | It leaves that commit to its scheduled check. | 65 |
| A leader that lacked the block of a deferred certificate made every voter verify that. So did one after a single invalid claim. | The block comes with the certificate. An invalid claim only doubles the senders that the next needs. | 33 to 49, and a round trip |
| A signer did not serve blocks above its verified certificate. A lagging validator asked dozens, and verified each one's small commit. | A response extends to the last vote. | 76 checks and hundreds of messages at one change of epoch |
| A lagging validator asked a new leader for blocks and for its status. | It asks only for the blocks. | 24 |
| Each of 33 forgers, as the next leader, sent a false timeout certificate behind a probe. All validators checked it, and then ignored that leader during its own turn. | It is postponed while a producer is connected. | 66, during a probe |
| **The successor's proposal overtook the producer's timeout certificate,** which needs no check. This happened after any failed turn. | The proposal waits up to `T / 2` for it. | Up to 67. With `game`, a successor's first commit took a mean of 25 instead of 37 ms, in one pair of runs that also differ in other work. |
| A leader searched its reserve 5 ms after a quorum was within reach, in one step, while the honest votes were waiting in its sockets. | It tries the reserve with one check, and searches only once no other share arrives. | 30 to 45, all in the leader |
| After validators turned hostile, they counted as recent signers for 200 blocks, and every leader searched all shares. | After an invalid aggregate, the leader first checks the part of the latest certificate's signers. It sets the rest aside, and counts those senders as unproven. | About 90 per leader; see below |
| The recipients of a double proposal verified it before their timeouts left. | They do so at their offset within a second. | 60 leave the failed turn. |
| After an invalid proposal, one old timeout made each validator verify the producer's certificate. | That check waits until the view is 1 s old. | 50 |
| Each flooded proposal got a status request, and each old timeout sync info. A status request caused a check beside the scheduled ones. | A proposal from an unreachable epoch gets no request, and a peer one reply of a kind in 0.9 s. That check now commits, and so replaces the next. | 13,000 of 700,000 inputs in a minute of `game` |

No behavior was changed. `hide_block` only recognizes its colluders' branches by one more field, since an honest response may now end above its certificate.

### The safety of deferring a sibling

[An earlier attempt](bursts-on-a-slow-core.md#what-failed) deferred the last vote of the previous view, and the checker refused it. The rule is now narrower, and has a reason. The proof needs each vote
after the committing child to extend the committed block. If the last vote does so strictly, its parent is that block or extends it, and so does each sibling. The voter has voted for the sibling, so it holds its shards.
The checker now allows exactly that case, and still refuses a child of the sibling as the last vote. Two mutants remove the conditions of the new rules.

### Validators that turn hostile

The simulator ran 33 such validators for 10 s, with epochs of 32 blocks and checks of 1.1 ms.

| Variant | Honest leaders deposed, by seed |
|---|---|
| The latest certificate's signers first | 19 to 25 of 33 to 40 |
| And the others count as unproven | 2 to 5 of 18 to 21, all at the start |

The first variant alone saved a turn's first blocks, but its fourth block then selected the hostile validators as voters and the honest ones as learners.

## Results

Alternating runs of 20 s on 4 cores, with seeds 2 to 4. The new build has the first commit only: it lacks the wait for the producer's certificate, the latest signers, and the rules on young views and unreachable epochs.

| Behavior | Build | p99 (ms) | Slowest (ms) | Turns | Honest leaders deposed |
|---|---|---|---|---|---|
| `hide_block` | Before | 88, 140, 150 | 223, 270, 273 | 21, 27, 21 | 0 |
| | After | 74, 102, 76 | 179, 219, 148 | 22, 27, 20 | 0 |
| `invalid_signatures` | Before | 206, 265, 314 | 351, 394, 447 | 29, 40, 32 | 5, 12, 9 |
| | After | 78, 125, 77 | 151, 249, 121 | 23, 27, 25 | 0 |
| `split_views` | Before | 140, 182, 162 | 235, 318, 268 | 22, 26, 21 | 0 |
| | After | 142, 237, 138 | 226, 328, 217 | 22, 26, 21 | 0 |

`invalid_signatures` has fewer turns because honest leaders keep theirs. **`split_views` shows no gain.** In its run with 237 ms, ordinary blocks were twice as slow for the first 6 s.

The same seeds ran later with all changes, not alternately. That build also has AVX2 code, hints for beacon checks, and the commit "Let a probe wait for the time that the leader gets after it".

| Behavior | p99 (ms) | Slowest (ms) | Turns | Honest leaders deposed |
|---|---|---|---|---|
| `hide_block` | 72, 96, 84 | 155, 278, 152 | 23, 28, 19 | 0, 1, 0 |
| `invalid_signatures` | 132, 167, 91 | 247, 263, 142 | 25, 33, 25 | 2, 3, 0 |
| `split_views` | 138, 171, 112 | 230, 323, 179 | 21, 27, 20 | 0 |

**That is worse for `invalid_signatures` than the first commit,** and a second run of seed 3 had a p99 of 333 ms and 3 deposed. A build between the two had 72, 90 and 115 ms, with 0, 0 and 1 deposed. It lacked the change to the probes,
and did not yet count the senders in the reserve as unproven or prefer unproven recent signers. Which of those matters was not isolated. The one traced deposition followed checks of a certificate by nearly all voters.

- **Validators that start `invalid_signatures` after 4 s** got 9 and 6 honest leaders deposed with the first commit, and 1 and 2 with all changes. The p99 was 368 and 341 ms, against 191 and 349.
- **An idle `hostile` network** on one core took 0.24, 0.24 and 0.20 cores before, and 0.22, 0.22 and 0.19 with that last build, side by side. The first commit alone showed no gain.
- **Several behaviors, on 4 cores:** the slowest request took 182 and 237 ms in a minute of `game` with readers, and 210 ms in 40 s of `combined`. That is with `bench`; the outside client that had seen 0.6 to 0.8 s was not run.
- **`game` on one core shows no gain** from the first commit. Side by side, seeds 84 to 86 had a p99 of 517, 239 and 285 ms before, and 467, 249 and 670 ms after. Its incidents had few such checks: the core is saturated while beacon rounds are verified.
- **On one core,** a successor of `hide_block` needed 82 to 313 ms instead of 348 to 692, in one pair of runs. Both then stalled for seconds at the same time, with nothing running, so their p99s say nothing.

## Not built

| Idea | Why not |
|---|---|
| Voters repeat their votes for a block with a forged certificate, and the successor certifies it | It needs every honest validator. Two had already found the forgery and voted for the successor's block. |
| Voters defer the certificate of any empty block that extends their lock | An adversary would add a batch. |
| `invalid_signatures` skips its colluders' votes when it certifies a forged block | That search takes 60 to 100 checks in its own process, but also delays its certificate into the next view, which others notice. |
| The producer deposes a leader once `f + 1` validators have timed out | It would shorten a turn of `split_views` by an estimated 60 ms, but that leader could simply stop instead. |

## What stands in the way

- **A forged certificate above the successor's parent costs every voter one check.** It binds like a lock until the voter itself has found it invalid. The successor then needs 60 to 70 ms.
- **One honest voter that is locked on a hidden block** makes 65 validators fetch that block and verify its certificate. The successor needs 55 to 75 ms.
- **`split_views` is bound by the deadline.** Its leader commits 44 blocks, which earns the whole slack, and then stops. That costs 107 ms before the successor's 30.
- **Finding 33 invalid shares among 100 takes about 90 checks,** which is the bound for any search whose checks give one bit. The first leaders after such a change are deposed, and the producer makes the same search once.
  A coalition with valid timeouts and invalid votes can repeat that for several leaders in a row.
- **Bursts of ignored messages** cost wake-ups in the transport and no check, so none of this changes them. They still depose honest leaders in the simulator.
