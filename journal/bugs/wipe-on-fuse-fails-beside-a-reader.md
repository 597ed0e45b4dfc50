# On FUSE a wipe fails beside a reader

- **Found by** a model tester.
- **Symptom.** A validator that is wiped while `export` or an audit has its log open stays `failed` until `heal`: "Directory not empty".
- **Cause.** FUSE and NFS rename an open file instead of unlinking it, so its directory cannot be removed.
- **Fix.** A removal leaves a directory that has only such files, and a listing omits them, so the node counts as empty. Renaming the directory aside would have needed a later cleanup.
- **Test.** `test_wipe_on_fuse_fails_beside_a_reader`.
