# Partly open: a hostile writer can announce an endless transfer

- **Found by** a model, while fixing [the writer that ends every view](hostile-writer-ends-every-view.md).
- **Symptom.** In the simulator, one of two writers repeated a `TransferNotice` of 49 days. The other got no receipt in 30 s.
- **Cause.** Leaders space their blocks so that an epoch lasts the announced time, and the other producers accept that interval. An honest gateway on a slow link needs exactly that, and no rate is assumed.
- **Scope.** It takes a writer's key and a modified client. Such a writer can also take the write lease again and again, and has no rate limit; neither has been tested.
- **Partial fix.** A validator accepts at most 60 s, plus the time since that writer's first notice. Commits no longer stop: the other writer gets receipts in every 30 s of the first 9 minutes.
- **Cost.** An honest upload of over 100 s can be interrupted once more, if it is among its writer's first or most validators have just restarted. This is calculated, not measured.
- **Open.** The interval still grows, by the attack's duration divided by `epoch_length`. A writer that has sent one notice long ago starts at that size.
- **Why no constant limit works.** An epoch has a fixed count of blocks, and its end aborts an upload. So with at most `G` between blocks, an upload that takes longer than `G * epoch_length` never ends, and a slow upload
  looks like an endless one for as long as it runs. Pacing only the blocks without another writer's batch has the same effect, with `G` chosen by that writer.
- **Failed attempt.** With a constant limit of 60 s, the expected failure below passed, and so did the simulator's tests of notices, none of which has a longer upload. It was not kept: by the argument above
  it refuses an honest upload for good, to bound an attack that takes a writer's key. Blocks would also still be spaced.
- **Direction.** Let an upload outlast its view: the former leader would forward the batch, as [other validators do](../routes-around-one-link.md). The notice could then go. The producer's deadline would need a redesign, which was not attempted.
- **Tests.** `writer_that_announces_an_endless_transfer_does_not_stop_commits`. `writer_that_announces_an_endless_transfer_for_hours_does_not_slow_commits_further` is expected to fail.
