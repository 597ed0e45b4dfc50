# Open: a wiped sole gateway takes no write until it has the whole log

- **Found by** [measurement](../segments-and-checkpoints.md).
- **Symptom.** That takes about 3 s per million records on two idle cores, and 8 s on busy ones. A second gateway avoids the wait. A third or later one needs it too, before it can replace the first two.
- **Cause.** A key is new only if no record has it, and the keys are stored only in the payloads.
- **Direction.** Store a filter of each batch's keys with its shards, or let an SDK's key name a block that it has seen, and index from the newest block down. No fix has been attempted.
- **Test.** `test_wiped_gateway_fetches_log_before_write` is expected to fail.
