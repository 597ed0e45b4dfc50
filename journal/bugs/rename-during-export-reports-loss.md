# A rename during an export was reported as a loss

**Found by:** a model tester.

**Symptom:** After `mv` of the data directory, a running `export` exited with 1 and named a lost batch.

**Cause:** A reader opens each sealed file by its path, and takes an absent file for absent data.

**Fix:** `audit`, `export` and `snapshot` exit with 2 if the path no longer names the directory in which they started. One check at the end
covers every file that they read by path.

**Cost:** The command must be repeated. A directory that is renamed and renamed back during one audit is not detected.

**Tests:** `test_rename_during_an_export_is_no_loss`.
