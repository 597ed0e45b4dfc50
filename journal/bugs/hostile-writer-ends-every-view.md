# A hostile writer could end every view

- **Found by:** a model, reading the protocol.
- **How it showed:** In the simulator, one of two writers probed every 50 ms and sent each timeout certificate at once. With 50 ms between 4 validators, the other writer got no receipt in 30 s.
- **Cause:** A validator signed a timeout for every probe, and left the deadline to the producer.
- **Fix:** The writer that suffers objects. After eight views that others have ended before its deadline, its probes state a least duration of views. Until a view is that old, validators answer the
  other writers' probes without a signature. The invariant: while a producer waits for a commit, other producers end at most eight views, and those in transit, before its deadline.
  A hostile writer can state any duration, so validators [limit it](#an-endless-least-duration).
- **Cost:** Four bytes per probe and one per reply, in wire version 8. Nothing changes with one writer. Beside the hostile writer, a view can end after each commit.
- **Tests:** `writer_that_ends_every_view_does_not_stop_commits`, now with seven pairs of a probe interval and a link delay; `writer_that_requires_endless_views_does_not_stop_commits`.
- **The same mistake:** validators also [trust a writer's transfer notice](hostile-writer-announces-endless-transfer.md).

## An endless least duration

The first fix took any duration, on the argument that the validators' own timeouts remain. A model tester refuted that in the simulator: the same probe states a base timeout, which postpones those timeouts by up to 9.5 hours.
With both at their maximum, nobody replaced a crashed leader.

A validator now limits the duration to `3 s + 8 I`, plus the time of the epoch's earlier views. A writer therefore gets a long view only after as much time has passed in the epoch.
The first version doubled the limit with each view that reached it. That was too slow for honest writers, which also object to each other: `stall_beside_a_delayed_needed_voter_does_not_grow_with_the_producer_count` failed.
A limit that grows with the attempt would not do: beside an idle producer, a writer can end any number of views at no cost. The price is a weaker invariant for a producer that needs longer views:
others can end one more of them per doubling of the limit. The test is `writer_that_requires_endless_views_and_timeouts_does_not_stop_commits`.

## Rejected by analysis

| Option | Why not |
|---|---|
| A least age of a view that grows with the attempt | It would grow [throughout a partition](backoff-grows-throughout-partition.md). |
| Withholding the signature from a writer whose probes preceded several failed views | An honest writer in a partition looks the same, so its recovery would depend on the outage's length. |
| Delaying the whole reply | Replies measure the load, so the delay would triple into the base timeout, and two objecting writers would raise each other's without a bound. |
| Ignoring the writer's certificates | A certificate does not name its author, and a hostile validator can relay it. |
