# Open: commands wait 10 s after a kill and a remount

- **Found by** reading.
- **Symptom.** On file systems other than ext4 and XFS, each command waits until `up` has resumed the network, and `up` copies the logs once. `attach` in Python and TypeScript fails through another mount.
- **Cause.** A free lock proves nothing in [another lock domain](../lock-domains.md), so each command watches the lease itself.
- **Direction.** Store that a lease has expired, for the next command. No fix has been attempted.
- **Test.** `test_commands_wait_after_kill_and_remount` is expected to fail. It covers the wait.
