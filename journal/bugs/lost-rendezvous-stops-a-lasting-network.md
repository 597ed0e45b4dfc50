# The loss of the rendezvous stopped a lasting network

- **Found by** reading.
- **Symptom.** A minute after the machine of `up --machines` was lost, every `join` stopped its nodes. The data stayed.
- **Cause.** A `join` cannot tell a lost rendezvous from an abandoned network, and its `--orphan-timeout` was the same for `up` and `run`.
- **Fix.** The default applies only to [a network that ends with its command](killed-run-leaves-machines-running.md), as with [the Nomad launcher](lost-rendezvous-ends-nomad-network.md), and to a `join` without running nodes, which `down` could not end. An explicit value applies as before.
- **Cost.** A machine of a lasting network that misses the order to stop, in a partition, runs until `down --local` or the next launch.
- **Test.** `test_lost_rendezvous_stops_a_lasting_network`.
