# A lost draw that a new client repeats with only its key takes a later round

It is open.

- **Found by:** a model tester.
- **Symptom:** Every attempt of a draw was dropped. After its round was public, a new client repeated the call with the same key and no `round`, and saved it on a later round without `late`.
  Whoever holds the first attempt can choose between the two outcomes. The guide's recipe, which stores the round in `on_round`, is not affected.
- **Cause:** Only the first client's memory binds the key to its round. The network has seen nothing, so this call and a first one are the same requests against the same state. No rule in the gateway or in an SDK can tell them apart.
- **Test:** `test_lost_draw_keeps_its_round_on_a_new_client`, which is expected to fail without the round.

## Attempts

So a fix must store the binding durably before the draw leaves the client. A prototype on the Python SDK saved it as a record under a key derived from the draw's. Each row has 100 draws from four threads, on 4 validators:

| Variant | Median, on demand | Median, periodic | `late`, on demand | Records |
|---|---|---|---|---|
| No binding | 23 ms | 40 ms | 0 | 100 |
| One binding, and the draw with `allow_late` | 38 ms | 79 ms | 17 | 200 |
| A new binding after each `round_due` | 36 ms | 80 ms | 0 | 200 |

The second flags draws that were in time, because the round closes during the binding's commit. The third avoids that, but doubles the latency and puts a record that the app never wrote before each draw,
which breaks programs that read the whole log. Hiding it needs requests without records in the chain, a route, and a second request in every SDK.

A binding in the holder's memory needs no format. But a draw that a leader has seen is lost only when that gateway fails, and the binding would be lost with it.

A third prototype gave two instances an ideal binding, shared and without latency. We expected the second instance's `allow_late` to flag timely draws. It did not: 0 of 400 on demand, and 0 of 200 with periodic rounds, as without it.
So the obstacle is only where to keep the binding:

| Where | Assessment |
|---|---|
| The operators | They are a durable register already, but a draw could then not be saved during a beacon outage. |
| The chain, as an empty request whose height determines the round | It needs no new field, but still a request without records, a further commit, and a lookup of the key's last binding after `round_due`. |
| Nowhere: the gateway chooses the round | A request that is lost before the gateway has no outcome. The leader's choice after a gateway's crash remains. |
| Nowhere: the SDKs refuse a key without `on_round` | It breaks the documented call with only a key, also where that is safe, and an empty callback satisfies it. |

Any binding also makes a draw `late` whose client crashed before it sent anything. The flags stay true without one: the held attempt can be saved only as `late`, and nobody knows the later round's value.
An app that forfeits late draws therefore never uses an outcome that the holder has chosen. One that uses their outcomes needs `on_round`.

## Why no smaller fix exists

Compare two histories. In A, a client makes the first call with a key. In B, an earlier attempt with that key has left its client and reached no node, and a new client makes the same call.
If nothing was stored before that attempt left, all requests and all state are equal in both, and so is the answer. That leaves three kinds of design.

1. **Refuse the call, or flag its draw, in both.** A is the documented use of `submit_draw` with a key, and of `wildgate draw --idempotency-key`. Every correct program that draws under a key would fail or forfeit.
2. **Give both a round that the key determines.** A key that the app chooses has no time in it, so its round is public or far away. A key that includes the round is the stored round of the guide's recipe.
3. **Store the binding before the draw leaves.** The store must outlast every fault that loses the draw, and every client must reach it.

| Store without a new format of the chain | Why it fails |
|---|---|
| The client's disk | The repeat may run on another machine. The only store that all of an app's instances share is its own, which is `on_round`. |
| The holder's memory or disk, filled by the status request that already precedes each draw | It costs no round trip, and would pass this test, whose gateway survives. But a leader holds a draw only after that gateway has failed, possibly with its disk. A holder without the bindings cannot tell A from B, so it is back at the first design for every key. |
| The controller's plan | It ends with the launch, and would stop draws without a majority of machines, and put [its commit on a write's path](counted-fault-delays-other-writes.md). |
| An ordinary record | It is the first prototype: programs read records that they never wrote. |

So a fix needs a store that a quorum keeps, and a round trip to it before each keyed draw, which doubles that draw's latency.

We first concluded that this needs a new format of the chain. A review found no way around the round trip, but two stores that need no such format:

| Store | What it needs |
|---|---|
| A request with a key and no records | The payload's format already has it: such a request seals and decodes, alone or beside others, and takes no position. Release 0.5.0 has the same checks. [Tombstones](delayed-attempt-is-saved-after-its-refusal.md#the-tombstone) now use it, and the attempt below did. |
| A register on a quorum of validators, outside the chain | It is available whenever a draw can be saved. It needs messages, a file on each validator, and its own repair and snapshots. |

A first attempt that passes a public `round` is the same ambiguity in the other direction. That draw is saved as `late`, which is true.

## A binding in the log

A model fixer built the first of those stores in the gateway and the Python SDK, in about 100 lines. Before a draw with the caller's key and no `on_round`, the SDK posted the key, the round and a random id of the call to a new route.
The holder committed them as a request without records. A key's bindings were numbered, and only the call that had made all of them could change the round after `round_due`. Any other call got the bound round, and sent it with `allow_late`.

It closes this bug for that call. The test above passed, and the round was also kept across a wipe of the gateway and across a takeover. On 4 validators and a busy machine, with three runs of 100 draws from four threads:

| Case | Without the binding | With it |
|---|---|---|
| Median, periodic | 40 to 41 ms | 79 to 80 ms |
| Median, on demand | 24 to 27 ms | 40 to 44 ms |
| An invalid draw gets 400, and the app corrects it under its key | Timely | `late` |
| Each attempt gets 429 until the call ends, and the app repeats it | Timely | `late` |
| The call fails between the binding and the draw, and the app repeats it | Timely | `late` |
| The call times out without a quorum | The gateway has queued the draw, and the error has its round | No draw is sent, and the error has no round |

The three repeats were made once in each beacon mode, after the first round was public. The last row failed `test_repeated_key_waits_for_a_first_draw_that_is_not_saved_yet`. Three tests with scripted responses failed on the further request.

It was not adopted. No attempt could have been saved in those three repeats, and an app that follows the guide forfeits each such hand. The `on_round` recipe has the same cost, but there the app has chosen it, and can delete the round after a refusal.
A release of the binding would repair the 400. It cannot be committed while the gateway is down, nor by a client that has crashed. So the binding makes draws late in existing programs, to protect those that use a late draw's outcome and ignore the recipe.

The invariant would also still fail for a generated key that is repeated without its round, and for plain HTTP, unless every draw paid for a binding. The other three SDKs were not changed, and neither was `retain` handled, which can remove a key's first binding before its last.
