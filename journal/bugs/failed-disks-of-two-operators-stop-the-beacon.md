# Open: failed disks of two operators stop the beacon

- **Found by** reading.
- **Symptom.** No round is published, and all draws stay pending.
- **Cause.** An operator stores that it will sign a round before it signs, since [the `late` flag](../trust-in-signed-rounds.md) rests on that record. After the loss of its file, it answers for no draw until it has reached both others.
- **Direction.** An operator could sign due rounds without the record, and treat itself as one that has lost its file. No fix has been attempted.
- **Test.** `test_failed_disks_of_two_operators_stop_the_beacon` is expected to fail.
