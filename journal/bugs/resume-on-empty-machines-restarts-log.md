# Machines that joined with empty directories started the log again

- **Found by:** a model tester.
- **Symptom:** After `down`, `up --machines` with each `join` in another directory was ready without a warning. Position 0 got a second receipt under the same instance id, and the audit passed.
- **Cause:** Only the machines recorded that a machine had run, so a quorum of empty ones looked like a first launch.
- **Fix:** `rendezvous.json` records when machines with a quorum have started. A file of 0.5.0 counts as started. From then on each share is a replacement (`has_predecessor`), whose validators abstain until they have recovered.
  A resume fails before it sends any share if the empty machines have over `f` validators, and a single such machine is refused at any time.
  Recording the start before the first `Start` would have made an interrupted first launch, which has no record, impossible to repeat.
- **Cost:** One more write of `rendezvous.json` at the first launch. Earlier releases ignore the new fields.
- **Tests:** `test_resume_on_empty_machines_restarts_log`, `test_only_machine_is_not_replaced`, `test_machines_that_are_all_replaced_at_once_start_no_log`.
