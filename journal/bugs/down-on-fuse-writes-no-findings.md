# `down` on FUSE wrote no findings

- **Found by** a model tester.
- **Symptom.** On bindfs, `findings.json` was missing after `down`.
- **Cause.** The file was written after the removal of the trace's directory, which fails there while a segment is open.
- **Fix.** Only the segments are removed, and the directory only if it is then empty.
- **Cost.** None.
- **Test.** `test_down_on_fuse_writes_no_findings`.
