# Commands waited 10 s after a kill and a remount

- **Found by** reading.
- **Symptom.** On file systems other than ext4 and XFS, each command waited until `up` had resumed the network.
- **Cause.** A free lock proves nothing in [another lock domain](../lock-domains.md), so each command watched the lease itself.
- **Fix.** The command that sees the lease expire stores a hash of the lease and of the logs' modification times in `supervisor.expired`. A later command that computes the same hash has in effect watched both for longer than 10 s, so `up` may rely on it too.
  A torn or foreign file matches no hash.
- **Rejected.** A mark inside the lease, which a concurrent observer would take for a renewal. A hash of the lease alone, which would miss nodes that continue beside a frozen supervisor.
- **Cost.** `status` can write one file. It writes none into a copy, which may be a backup.
- **What remains.** The first command waits, and `up` copies the logs once: no observer can tell a killed network from a running one faster than that one renews. `attach` in Python and TypeScript still needs the mount that started the network.
- **Tests.** `test_commands_wait_after_kill_and_remount` and `test_stored_expiry_ends_with_a_change_of_the_lease_or_a_log`.
