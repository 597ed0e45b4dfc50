# Open: a hostile writer can announce an endless transfer

- **Found by** a model, while fixing [the writer that ends every view](hostile-writer-ends-every-view.md).
- **Symptom.** In the simulator, one of two writers repeats a `TransferNotice` of 49 days. The other gets no receipt in 30 s.
- **Cause.** Leaders space their blocks so that an epoch lasts the announced time, and the other producers accept that interval. An honest gateway on a slow link needs exactly that, and no rate is assumed.
- **Scope.** It takes a writer's key and a modified client. Such a writer can also take the write lease again and again, and has no rate limit; neither has been tested.
- **Direction.** Pace only the blocks that have no batch of another writer, and let an epoch last by time for the announced transfer. That changes when epochs end, and was not attempted.
- **Test.** `writer_that_announces_an_endless_transfer_does_not_stop_commits` is expected to fail.
