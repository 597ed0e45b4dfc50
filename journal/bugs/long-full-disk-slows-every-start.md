# A long time with a full disk slowed every later start

- **Found by:** the model tester `ledger`.
- **Symptom:** After 100,000 blocks had waited for a full disk, the gateway was slow to resume, and so was each later start.
- **Cause:** One append puts its blocks before its commits, and each commit visited all uncommitted blocks.
- **Fix:** A commit removes only the lowest entries. Stored logs gain from that too.
- **Cost:** None.
- **Tests:** `one_append_of_many_commits_takes_linear_time`.
