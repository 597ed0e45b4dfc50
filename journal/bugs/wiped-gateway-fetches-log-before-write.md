# Open: a wiped sole gateway takes no write until it has the whole log

- **Found by** [measurement](../segments-and-checkpoints.md).
- **Symptom.** That takes about 3 s per million records on two idle cores, and 8 s on busy ones. A second gateway avoids the wait. A third or later one needs it too, before it can replace the first two.
- **Cause.** A key is new only if no record has it, and the keys are stored only in the payloads.
- **Direction.** Each option [below](#options) that works needs a new format. None has been built.
- **Test.** `test_wiped_gateway_fetches_log_before_write` is expected to fail.

## Options

A key must be saved once, so the gateway must know that no stored request has it before it signs a batch. After the wipe that knowledge exists only in the payloads, of which each validator has a shard.
For the logs of released versions, and for a key that the app chooses, no method can therefore read less than those payloads.

| Option | Verdict |
|---|---|
| Save at once, and drop a duplicate later | Positions and receipts are final, so the key would be saved twice. |
| Ask the validators for the key | They would each have to decode the whole log. Their answer of "absent" has no proof, so it also takes `f + 1` of them per write. |
| Index from the newest block down | A retry is answered early, but a new key still needs the whole log. |
| Admit writes without a key | It helps no SDK, since they send a key with each write. |
| A key that names a height which its client has seen | The gateway would read only the blocks after it. It changes the API and all SDKs, and does not help an app's own keys. |
| Hashes of the keys, signed in each batch's header | It works for new batches. The wait still grows with the count of requests, and every validator receives and stores all hashes, while it now has only a shard of a batch. It needs a new batch format. |
| A snapshot of the index, saved in the log | It works, and bounds the replay, but not the snapshot's own size. It needs a new kind of batch that readers skip and `retain` keeps. |
