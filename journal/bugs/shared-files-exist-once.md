# A network cannot resume without `genesis.json`, `settings.json` or `history.json`

**Found by** a review of the data directory's documents. **Open.**

**Symptom.** After the loss of one of these files, `up` refuses the directory, although the logs have every record.

**Cause.** Each exists once, whereas the files of `retention/` have a second copy.

**Why it is open.** No fix was attempted. A second copy of the first two is possible. That of `history.json` needs more: the file proves that a stop was clean and which blocks were confirmed,
so a copy that is one write older must not let a launch accept a log that the newer one would refuse.

**Test.** The expected failure `test_network_resumes_without_one_of_its_shared_files`.
