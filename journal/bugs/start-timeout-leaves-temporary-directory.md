# An SDK start that timed out left its temporary directory

**Found by:** the model tester `clients`.

**Symptom:** A start that was interrupted after 25 to 50 ms left the directory.

**Cause:** That of [the cancelled launch](cancelled-launch-leaves-directory.md).

**Fix:** The same.

**Cost:** None.

**Tests:** `test_start_timeout_leaves_temporary_directory`.
