# Another launch on the port of a lost rendezvous stopped a lasting network

- **Found by** a model tester.
- **Symptom.** The rendezvous of `up --machines` was killed, and its network ran on. Once a launch with another token listened on that address, every `join` stopped its nodes and exited with 1.
  On Nomad the port is ephemeral, so any program can get it, and a task's data ends with its job. That case was not run.
- **Cause.** A failed handshake always ended `join`, although it proves nothing about the machine's own network.
- **Fix.** While the nodes of a network that outlives its rendezvous are running, a failed handshake counts as an unreachable rendezvous. The machine tries again after 5 s.
- **Cost.** To resume such a network with a new token, stop it first. A launch of another network with the same token and address still ends it, since the token authorizes that.
- **Test.** `test_lasting_network_ignores_another_rendezvous_at_its_address`.
