# Open: an accepted wipe beside hostile validators stops writes

- **Found by** reading.
- **Symptom.** Beside `f` validators that withhold votes or shards, one wipe stops writes, some reads and its own recovery until `heal`.
- **Cause.** The limit counts lost validators apart from hostile ones, because only the former endanger data. A wiped validator needs a quorum of the others before it votes again.
- **Direction.** Refuse a wipe that leaves no quorum of voters, or count it as a fault that stays in force. No fix has been attempted.
- **Test.** `test_wipe_beside_hostile_validator_stops_writes` is expected to fail.
