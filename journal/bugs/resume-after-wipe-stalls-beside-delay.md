# A resume after a wipe stalled beside a delay

- **Found by** the model tester `wipes`.
- **Symptom.** With one of 4 validators wiped and another delayed by 20 s from launch, `up` took 105 s of its 120 s.
- **Cause.** The recovery needs the delayed validator, and only delays from 24 s were suspended for it.
- **Fix.** Every delay counts when a resume decides whether to suspend the launch faults.
- **Cost.** Short delays are also absent until such a recovery has ended.
- **Tests.** `test_resume_after_wipe_stalls_beside_delay`.
