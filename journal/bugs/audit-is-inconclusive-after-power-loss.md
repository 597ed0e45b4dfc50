# An audit was inconclusive after a power loss

**Found by:** a model tester.

**Symptom:** After a power loss during a commit, `audit`, `export` and `snapshot` exited with 2 until the network had resumed.

**Cause:** A quorum had voted for a commit whose proof no log had, and the logs stored no signature of a vote.

**Fix:** The voting state has the signature, and [the audit builds the proof](../stored-votes.md).

**Cost:** 48 bytes per vote until its segment is sealed, and format version 4 of `history.json`.

**Tests:** `test_stored_votes_prove_the_last_commit`. `test_short_rollback_beside_stopped_gateway_machine` now also accepts an audit that
passes with all records.
