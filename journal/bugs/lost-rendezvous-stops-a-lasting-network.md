# Open: the loss of the rendezvous stops a lasting network

- **Found by** reading.
- **Symptom.** A minute after the machine of `up --machines` is lost, every `join` stops its nodes. The data stays.
- **Cause.** A `join` cannot tell a lost rendezvous from an abandoned network, and its `--orphan-timeout` is the same for `up` and `run`.
- **Direction.** Apply the default timeout only to temporary networks, as [the Nomad launcher](lost-rendezvous-ends-nomad-network.md) does. A long `--orphan-timeout` has that effect. No fix has been attempted.
- **Test.** `test_lost_rendezvous_stops_a_lasting_network` is expected to fail.
