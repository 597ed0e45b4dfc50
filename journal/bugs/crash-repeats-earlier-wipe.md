# A crash that should keep the disk repeated an earlier wipe

- **Found by** reading, during the work on the wipe limit.
- **Symptom.** `crash --disk keep` deleted the log of a validator that had recovered from a wipe and had an unacknowledged update. No limit was checked.
- **Cause.** The earlier disk change counted as outstanding whenever any directive was unacknowledged.
- **Fix.** The node's status has the count of the crashes that it has taken up.
- **Cost.** None.
- **Tests.** `crash_of_an_unresponsive_validator_does_not_repeat_its_earlier_wipe`.
