# A passed run exited with 1 on FUSE

**Found by:** the model tester `outside`.

**Symptom:** With `TMPDIR` on bindfs, "run passed" was followed by an error of the supervisor.

**Cause:** It removed the directory while it had files open, which FUSE keeps under hidden names.

**Fix:** A failed removal is left to the launcher or the next launch, and is no error.

**Cost:** On FUSE, the stop spends about 0.1 s on retries.

**Tests:** `test_passed_run_exits_with_1_on_fuse`.
