# `down` on a machine left the rendezvous running

- **Found by** a model tester.
- **Symptom.** If one `join` had ended before, `down` in another machine's directory exited with 0, but `run --machines` and its command continued.
- **Cause.** The rendezvous ended only when every machine had reported its stop, and `down` does not contact it.
- **Fix.** Only a `down` for the whole network sends `DELETE /v1/machine`; `--local` sends a signal. The supervisor tells its `join` which it was, and `Stopped` passes that on. One such report ends the rendezvous.
  It first gives the connected machines 3 s to stop, because its own order could otherwise reset the request that `down` has just sent them.
- **Rejected.** Ending once all connected machines have stopped: a `down --local` beside a partition would end the network, and purge its Nomad job.
- **Cost.** `Stopped` has a field. If the rendezvous is cut off from all machines, `down` on a machine cannot end it.
- **Tests.** `test_down_leaves_rendezvous_running`, and `test_down_of_one_machine_leaves_the_rendezvous_running` for the opposite.
