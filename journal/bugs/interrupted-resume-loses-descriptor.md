# An interrupted resume lost `network.json`

**Found by:** the model tester `operator`.

**Symptom:** After a resume was killed or met a full disk, `audit` found no network and the next launch had other ports.

**Cause:** The resume deleted the file, because clients take its presence for readiness.

**Fix:** It renames the file to `network.previous.json`, which reads as the descriptor of a stopped network, and removes that
at ready.

**Cost:** One more file name in the data directory.

**Tests:** `test_interrupted_resume_loses_descriptor`, `failed_resume_leaves_a_stopped_network_that_can_be_audited`.
