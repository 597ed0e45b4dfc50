# Open: `down` leaves the network running on a failed file system

- **Found by** a model tester.
- **Symptom.** After a shutdown of ext4, `down` fails with an I/O error for `supervisor.lock`, and all processes keep running. A signal to the supervisor is then the only way to stop it.
- **Cause.** `down` finds the supervisor only through the directory.
- **Direction.** Let a supervisor stop by itself once its lock file has been unreadable for some time, as it does after a removal. No fix has been attempted.
- **Test.** `test_down_on_failed_file_system_leaves_processes` is expected to fail.
