# Without `retention/`, a network could neither resume nor be restored

**Found by** a model tester.

**Symptom.** `up` failed after 120 s, and neither it nor `--from` named the directory.

**Cause.** An absent index meant that nothing was removed, so the nodes waited for height 1.

**Fix.** `retention-copy/` restores the directory, also while the network runs. If both are lost, the launch finds that no log has height 1, and names the file at once.
The keys, `genesis.json`, `settings.json` and `history.json` still exist once. Their loss is named, and a snapshot restores them.

**Cost.** See [the checksums](damaged-retention-files-are-trusted.md).

**Tests.** `test_lost_directory_is_restored_from_its_copy_and_the_loss_of_both_is_named`.
