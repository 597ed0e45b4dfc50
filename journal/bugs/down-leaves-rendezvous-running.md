# Open: `down` on a machine can leave the rendezvous running

- **Found by** a model tester.
- **Symptom.** If one `join` has ended before, `down` in another machine's directory exits with 0, but `run --machines` and its command continue.
- **Cause.** The rendezvous ends only when every machine has reported its stop, and `down` does not contact it.
- **Direction.** Let the request to stop say that it is for the whole network, and pass that on. Ending once all connected machines have stopped is unsafe: a stop of one machine beside a partition would end the network, and purge its Nomad job. No fix has been attempted.
- **Test.** `test_down_leaves_rendezvous_running` is expected to fail.
