# The last machine to start served an empty log

- **Found by** the model tester `machines`.
- **Symptom.** Its validators answered 200 with none of 20 confirmed records for up to 0.35 s.
- **Cause.** A first start skipped the freshness proof unless the network had been ready, but gateways confirm writes before that.
- **Fix.** On several machines every first start runs the proof. Asking the other machines for their commits would race with their reports.
- **Cost.** A first launch on several machines has one more round of status requests.
- **Tests.** `test_late_machine_serves_stale_reads`.
