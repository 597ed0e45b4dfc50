# A network could not resume without `genesis.json`, `settings.json` or `history.json`

**Found by** a review of the data directory's documents.

**Symptom.** After the loss of one of these files, or of `rendezvous.json`, `up` refused the directory, although the logs had every record.

**Cause.** Each existed once, whereas the files of `retention/` have a second copy.

**Fix.** A launch keeps a copy of each in `file-copies/`. `history.json` proves which blocks were confirmed, so a copy that is one write older could accept a log that the original
would refuse. Each write therefore goes to the copy first. A copy that is one write newer equals a crash just after that write.

A launch renames a copy to its absent original. That needs no lock, no free space and no change of the owner, so it can precede every check for these files.
A damaged original stays, because it may be the user's edit. The error names the remedy.

**Not built.** A hard link costs no write, but shares the damage. Deriving the files again works only for a genesis from the seed, and its nonce is random.

**Cost.** Each write of the history takes two further fsyncs. A temporary directory has no copies, so `run` and `bench` pay nothing.

**Tests.** `tests/regressions/test_file_copies.py`.
