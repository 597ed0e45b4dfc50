# TCP resets made every `join` delete its data

- **Found by:** a model tester.
- **Symptom:** After 5 s of `reject with tcp reset` on the rendezvous port, or a restart of a TCP proxy, each `join` of a running `run` printed "the network has ended", deleted its share and exited with 0.
- **Cause:** It took one reset and one refused connection for the exit of the rendezvous. A firewall and a proxy produce both.
- **Fix:** Only the authenticated `Stop` ends a network. Every failed connection counts toward `--orphan-timeout`, which keeps the data. `join` also notices `down` while it has no connection.
  Machines now outlive a killed rendezvous, so a repeated launch would more often have inherited their faults and findings. `Offer` therefore has a launch id, a machine stops the supervisor of another launch, and a resume starts no machine before all have joined.
- **Cost:** After SIGKILL of all processes of a run, the machines run for another minute and leave their files, which the next `join` replaces. A Nomad job then ends after about 7 minutes, with its three restarts, instead of at once.
  A resume with a missing machine starts the others only after `--join-timeout`; it did not become ready earlier before.
- **Tests:** `test_connection_reset_deletes_machine_data`, `test_down_ends_machines_without_their_rendezvous`, `test_repeated_launch_inherits_no_fault_of_a_killed_rendezvous`, `test_machines_of_a_killed_rendezvous_stop_and_keep_their_data`.
