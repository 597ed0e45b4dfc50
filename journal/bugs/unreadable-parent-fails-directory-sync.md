# The fsync of a node's parent failed if the user could not read it

- **Found by:** the model tester `ledgers`. No release has it.
- **How it showed:** An operator's directory was a symbolic link into another user's directory of mode 0711. The operator warned of `Permission denied`, and rewrote `round.json` four times a second. A gateway warned about `clocks.bin`.
- **Cause:** [The fsync of the parents](node-directories-are-not-synced.md) follows the link, and needs read permission.
- **Fix:** It skips a directory that the user cannot read. Wildgate creates none, so the entries in it are the user's.
- **Cost:** None. A node that has to create its `chain.log` directly below such a directory still fails at start-up with that error, as in 0.3.0.
- **Test:** `test_unreadable_parent_fails_directory_sync`.
