# A wipe just after the loss of a machine ended the network

- **Found by** the model tester `wipes`.
- **Symptom.** For 2 s after a power loss, or 10 s after a hang, a wipe still deleted its disks. After the replacement over `f` validators lacked their state.
- **Cause.** A machine counted as intact until a call to it had failed.
- **Fix.** It counts only once it has answered an exchange that began after the fault's start, and after this coordinator's last plan from another one.
- **Cost.** On several machines, every wipe and rollback takes one more exchange, during which its targets are down.
- **Tests.** `test_wipe_ignores_silently_lost_machine`.
