# `retain` removed nothing below a private directory

**Found by** a model tester.

**Symptom.** Root resumed another user's network in a directory that only root could enter. Each audit before a removal failed with "Permission denied".

**Cause.** The audit runs as the owner, and made its working directory an absolute path.

**Fix.** It uses the link to its working directory, as the supervisor does.

**Test.** `test_history_is_removed_below_a_directory_that_its_owner_cannot_enter`.
