# `--from` took a network that had just been killed for a running one

**Found by:** the model tester `lifecycle`.

**Symptom:** Right after a SIGKILL of the supervisor, `run --from DIR` failed with "is running".

**Cause:** The nodes hold the lock until they have exited. `up` waits for that, and `--from` did not.

**Fix:** Both use the same wait.

**Cost:** A running network is refused after 2 s, as by `up`.

**Test:** `test_copy_refuses_just_killed_network`.
