# One idempotency key is saved once, through any gateway

## The problem

In release 0.4.0 each gateway had its own stream and its own index of keys. A client that lost its connection and retried on a second
gateway was saved twice, and the audit passed. With two gateways, 100 validators and 400 requests/s, one SIGKILL gave 15 duplicate requests.
So no SDK could fail over, and a second gateway added no availability to a correct app.

A safe retry needs two facts: the first attempt is not in the log, and it can no longer be committed. The second is the hard one. A signed batch
outlives its gateway in a leader's pool, and a hostile leader can commit it at any later time.

Forced draws had the same root. Several writers competed for one instruction through *claims*. A stopped claimant blocked its key, and a
paused gateway saved an ordinary draw after `force-draw` had returned, so that the instruction forced the draw after it.

## Options

| Option | Assessment |
|---|---|
| Validators compare key digests | At 20,000 keys/s, 100 validators make 2 million lookups a second, and handle single requests. |
| Readers hide later duplicates | Every validator and verifier needs all keys, and a duplicate still has a valid proof. |
| Every gateway indexes all keys | It misses the usual case, a first attempt that is still uncommitted. |
| The key's hash selects an owner | Each lost gateway blocks its share of keys, and needs its own takeover. |
| One stream whose key a standby shares | This was the plan. It uses only the existing fence. But a validator keeps one connection per writer, so the superseded process loses its only identity and stops following the chain, and the standby needs a second client with 100 more connections. The key must also be copied into existing directories on other machines, and only two gateways could ever take over. |
| A lease field in the batch header | It needs a new chain format, which existing networks cannot get, and a change of every verifier. |
| **A lease in the fence's nonce** | Chosen. |

Only the last was built. The others were rejected by reading the code.

## The design

A fence already has 32 free bytes, its random nonce. If they start with a fixed tag, the fence takes the *write lease*, and ends the generation that
held it. That is one flag per producer in the validators' cursors. The rule only rejects blocks, so stored chains stay valid and the encoding
is unchanged. Every gateway keeps its own key and connections, and any of them can take over.

**Invariant: a keyed write or a draw is committed only in the tenure whose index was consulted for it, and that index is complete up to the tenure's fence.**

The table passes the tenure's generation to the write queue, which compares it under its own lock. A holder that learns of its revocation drops its
queue, its running seal jobs and its batches in flight, and fences its own stream again. Timeouts only choose who takes the lease, so a wrong one costs time and no answer.

| Decision | Reason |
|---|---|
| Forward, and do not redirect | `curl` and generated clients keep working. Request faults and the trace stay on the gateway that the app called. |
| Forwarded writes share requests, one per millisecond, with streamed answers | One request per write would take 2,000 connections at 20,000 writes/s. A refusal does not wait for the commit of its neighbors. |
| Take over only while a write waits | An idle network has no heartbeats, and a paused gateway that nobody needs causes nothing. |
| Probe before the first forward | The port of a crashed gateway keeps listening. A draw without a key that was sent to it could not be sent again. |
| Index first, then fence | A wiped gateway that fenced first would block all writes while it fetched the log. |
| A second timeout, for a holder that still commits | Otherwise a partition between two gateways, or a holder's full disk, would refuse the other's writes for good. |
| No failback to gateway 0 | It would cost a second interruption for each crash. The price is a forwarding hop until the holder restarts. |
| Writes without a key or a draw stay local | They cannot be retried, so forwarding would only add a way to get 504. |
| A resent draw gets `allow_late` | A leader may have seen the first attempt. A refusal would let it choose between two outcomes. |

## Earlier releases

`idempotency.index` is a cache of the log, so its migration is a rebuild: version 5 has all gateways' keys, each with its writer. Release 0.4.0 could
save one key on two gateways, with equal or different records. A lookup prefers the entry with the attempt's records, and then that of the gateway which the app called,
so each stored write keeps its receipt with one mode of operation. The audit takes the chain's first lease fence as the start of the network-wide rule.

Version 5 also seeds each entry's checksum with a random salt of the file. That closes the last case of [an overwritten index](bugs/overwritten-index-saves-retry-twice.md).

## Forced draws

The holder saves all instructions and all gateways' draws, so it knows every use in flight, and claims are deleted. A forced draw no longer waits for a
claim's commit, and `next_draw_round` lost its extra 1.5 s. An embedded client's draws are no longer forced: nothing orders them after an instruction, so a paused one had the same bug.

## Measurements

All figures are from optimized development builds, except that 0.4.0 is its release build. The network had 3 cores and the load generator another,
on a machine that other work overloaded, so tail latencies are noisy.

**Failover.** Two gateways, 100 validators, and an open loop of 400 requests/s with 50 records each. `gateway_crash` sends SIGKILL after 4 s, and clients retry on the
other gateway at once. Latency runs from the scheduled send time; its median before the crash was 88 to 106 ms. Each figure is one run, and every audit passed.

| Build | Killed | Load on | Slowest write | Duplicate requests |
|---|---|---|---|---|
| 0.4.0 | Gateway 0 | Both | 191 ms | 15 |
| Lease | The holder | Both | 1,029 and 1,073 ms | 0 |
| Lease | The holder | The holder | 1,052 and 1,096 ms | 0 |
| Lease, 33 hostile validators | The holder | Both | 1,062 ms | 0 |
| Lease | The standby | Both | 175 ms | 0 |
| Lease | The standby | The standby | 238 ms | 0 |

Of a takeover, 700 ms are the timeout, and the rest is two commits and the end of the index. The timeout is not shorter because a first probe needs two round trips, and a
starved holder should keep its lease. A client's new connection to the crashed gateway hangs, so its own timeout adds to these times unless an open connection was reset first.

**One gateway.** Its path gains one comparison under a lock that it already holds. With `bench --workload single --rate 20000` on 4 validators, alternately before and after the change:

| | Gateway cores | p50, ms | p99, ms |
|---|---|---|---|
| Before | 1.29, 1.23, 1.30 | 98, 228, 87 | 377, 530, 223 |
| After | 1.23, 1.27, 1.25 | 112, 90, 87 | 247, 448, 330 |

**Forwarding.** With two gateways and the same load, both together used 1.60 cores at a p50 of 75 ms if the app called the holder, and 2.08 cores at 82 ms if it called the other (one run each).

## Tests

`one_key_is_saved_once_under_crashes_wipes_delays_and_takeovers` runs the real producers, block rules, tables and indexes against a leader that commits any
batch that it has ever received, with takeovers at random times. It fails within 14 seeds without any one of four parts: the block rule, the comparison of generations, the
discarding of seal jobs, and that of the queue. The first version missed the last of those, because its batches were sealed so promptly that the queue was empty at each revocation.

`tests/regressions/test_write_lease.py` has the same property on real processes. The history check now sends retries, duplicates and conflicts to random gateways.

That showed one thing which is still per gateway: a fault's `retry_window` lives on the gateway that selected the write, so a retry on another one gets its receipt.
It is a right answer, and the history check keeps those requests on their gateway.

A wrong guess: the first test for the stopped claimant also crashed the validators, to drop the claimant's draw. That dropped the claim too, so
the test passed on 0.4.0. It now runs with and without that crash.

## The review

The invariant covers saves, and the review found two wrong answers beside it. Both were found by reading, and their tests failed at the first run.

**A refusal is a read of the index.** A holder that was paused or cut off lacks its successor's keys until it has verified the fence. Its saves are safe, since they are never
committed, but it answered the retry of a saved draw with 422 `round_due`, which means "never saved". An app would then draw again. The SDKs were not affected, because they resend with `allow_late`.

| Option | Assessment |
|---|---|
| Trust the lease for a time after the last own commit | The answer would depend on a clock, and a successor does not wait for any expiry. |
| Confirm the lease inside the router, and forward the write if that fails | The app would get its receipt at once. But the admission would return no error, and request faults would take the refused draw for an admitted one. |
| **Confirm it before the response, and otherwise answer 503** | Chosen. An empty batch of the same tenure is committed only if no fence precedes it. It costs such a refusal one commit, and only with several gateways. |

**A 422 can carry a receipt.** A gateway waited for its own reads only after a forwarded 200. After `idempotency_key_reused` it could lack the receipt's record, which `submit_draw` reads next.
