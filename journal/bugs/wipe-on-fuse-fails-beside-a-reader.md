# Open: on FUSE a wipe fails beside a reader

- **Found by** a model tester.
- **Symptom.** A validator that is wiped while `export` or an audit has its log open stays `failed` until `heal`: "Directory not empty".
- **Cause.** FUSE and NFS rename an open file instead of unlinking it, so its directory cannot be removed.
- **Direction.** Rename the directory aside, and remove it when that succeeds. No fix has been attempted.
- **Test.** `test_wipe_on_fuse_fails_beside_a_reader` is expected to fail.
