# A gateway without its link to the leader

With exactly a quorum running, [no timeout certificate forms without the leader](bugs/gateway-without-leader-link-stalls-writes.md). Either the leader's timeout or the batch must take another route.

| Option | Verdict |
|---|---|
| A validator relays the probe and the reply | The reply is a signed timeout, so a hostile relay would collect those that only the producer may see. The probe would also need the writer's signature. Not built. |
| Validators time out once `f + 1` others have | One spurious honest timeout and `f` hostile ones would depose any leader. Not built. |
| Empty commits do not restart a validator's timer while a producer reports a late batch | It takes over 3 s, and gives each writer another way to end views. Not built. |
| **A validator forwards the batch** | Chosen. A batch has its writer's signature, and no view has to end. |

Forwarding starts with the repeat of the batches, because that timer already waits for a running upload. An earlier start would double the load of a slow uplink whenever the leader's probe is queued behind a batch.

The first version forwarded at every repeat. A trace on a 4 Mbit/s uplink then showed a second copy of the window every few seconds of an outage with a paused leader. Each further round now needs a commit, which shows that the leader runs.

The forwarder passes the payload on without encoding it, which keeps it within the frame limit between validators. The leader encodes the shards only for a signed header that is neither committed nor pooled.
Otherwise each hostile validator could cause an encoding of 17 MiB per second.

An invalid forwarded batch is no violation of its forwarder. If it were, a hostile writer could make the leader ignore the votes of honest validators.

## The cost on the main job

`bench --scenario hostile --duration 30s` on 4 cores of a shared machine, twice with each of the seeds 1 to 3, alternately. "After" also has the heartbeat, the least duration of views, the bound for lost votes,
and the other changes of that hour. Each change was not measured by itself.

| | p99 (ms) | Mean | Leader turns | Sum |
|---|---|---|---|---|
| Before (5e9d513f) | 62.5, 67.9, 70.4, 63.4, 71.2, 73.7 | 68.2 | 32, 34, 35, 29, 35, 35 | 200 |
| After | 65.0, 72.3, 70.1, 70.7, 69.4, 69.3 | 69.5 | 32, 33, 34, 33, 33, 32 | 197 |

Both differences are smaller than the spread between runs.
