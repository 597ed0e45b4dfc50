# A rename during an export was reported as a loss

**Found by:** a model tester.

**Symptom:** After `mv` of the data directory, a running `export` exited with 1 and named a lost batch.

**Cause:** A reader opens each sealed file by its path, and takes an absent file for absent data.

**Fix:** `audit`, `export` and `snapshot` exit with 2 if the path no longer names the directory in which they started. One check at the end
covers a removal too. That check missed a directory that was renamed and renamed back, so the audit also reads every file through
its open descriptor of the directory, as `/proc/self/fd/N`, and puts the path back into its messages.

**Cost:** The command must be repeated if the directory keeps its new name.

**Tests:** `test_rename_during_an_export_is_no_loss`, `test_rename_and_its_reversal_during_an_export_change_nothing`.
