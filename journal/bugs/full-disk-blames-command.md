# A full disk was blamed on the user's command

- **Found by:** a model that tested release 0.4.0.
- **Symptom:** Validators exited with `No space left on device`, the command then failed, and the reason read "Your command failed; the network kept every promise".
- **Cause:** The reason came from the most severe check alone, and a lost process is only inconclusive.
- **Fix:** If the command failed and a process was lost, the reason starts with that process and its error. The verdict and the exit code are unchanged.
- **Test:** `test_full_disk_blames_command`.
