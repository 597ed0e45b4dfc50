# `retain` deleted users' files in `retention/`

**Found by** a reading of the change to one floor.

**Symptom.** A launch or a removal deleted every file in `retention/` that the index did not list, such as a backup of `index.json`.

**Fix.** It deletes only `HEIGHT.json`, `HEIGHT.keys` and their temporary files.

**Test.** `test_removal_keeps_other_files_in_its_directory`.
