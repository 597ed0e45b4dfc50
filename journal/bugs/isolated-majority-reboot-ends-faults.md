# A majority that reboots in isolation ends the acknowledged faults

- **Found by:** a model, by reading the documents.
- **Symptom:** Two of three machines reboot while the third is cut off. They start a new launch, so a requested fault ends and the schedule starts again.
- **Cause:** The launch's clock is only in memory, and a new launch is defined as one in which no elector has been running.
- **Fix:** None. These machines have the same files and get the same answers as after a power loss of all three, of which one stays down. That has to be a new launch: the manual promises it, and a `crash` of all validators without a `duration` would otherwise outlast every restart.
  Waiting for the missing machine would tell the two apart, but no network could then resume after the loss of a machine. Two replacements at once exceed the assumption of [the controller](../controller.md), since a majority that has stored a change may then have no disk left.
  A stored clock or plan does not help: both cases have it, and it does not show whether the third machine has lost power since.
- **Cost:** None.
- **Tests:** `test_fault_survives_reboot_of_an_isolated_majority` is expected to fail.
