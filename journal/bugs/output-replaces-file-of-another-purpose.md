# `export` and `snapshot` replaced files of another purpose

**Found by:** a model tester.

**Symptom:** `snapshot /dev/stdout >> job.log` replaced the log with the secret keys, and `snapshot -` wrote them to a file named `-`. Both
commands replaced `join.json`, and a log behind a symbolic link.

**Cause:** Only `export` recognized a descriptor. The list of a network's files lacked those of `join`, and was compared only with the
resolved path.

**Fix:** `snapshot` refuses descriptors. One module checks the paths of both commands: before and after it resolves links, with the files of
`join`, and for any directory that has a node's log.

**Cost:** None.

**Tests:** `test_snapshot_refuses_a_descriptor`, `test_output_replaces_no_file_of_a_machine`.
