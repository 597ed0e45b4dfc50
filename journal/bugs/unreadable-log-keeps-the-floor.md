# One validator's failed disk stopped the removal

**Found by** a model tester.

**Symptom.** With `retain`, an I/O error on one validator's log failed every audit before a removal. The directory grew, and [all writes were refused](refusal-of-retain-never-ends.md).

**Cause.** That audit opened the logs as `wildgate audit` does, which must not pass with a log that it could not read.

**Fix.** The audit before a removal goes on without up to `f` unreadable logs, as it does without absent ones. `wildgate audit` still exits with 2.

**Test.** `test_unreadable_log_of_one_validator_does_not_keep_the_floor`.
