# An audit took a recovering leader's commit report as evidence

**Found by:** the model tester `votes`.

**Symptom:** On a partitioned machine, an audit passed with 3 of 10 confirmed records. A replaced validator, which led its
view, had synced from an outdated one during the audit.

**Cause:** [An earlier fix](remote-export-trusts-wiped-validator.md) withheld only the reports without a commit.

**Fix:** A validator publishes no report until it has its voting state. It cannot propose before that.

**Cost:** None.

**Test:** `test_recovering_leader_commit_report_passes_audit`.
