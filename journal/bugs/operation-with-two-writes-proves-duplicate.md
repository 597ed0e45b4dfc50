# Two writes of one operation are a proven duplicate

Found by a model tester. The guide advises one name for all requests of an action, here a debit and a bet.

**Cause.** `LostWrites::add_saved_records` ignores their kinds and keys.

**Fix.** An operation names a write only together with its kinds and keys (`Exchange::hash_operation`). If the app still retries the first write under its own key, even such a pair is only suspected. The same mistake dated a bet by any refused write of its operation, which hid late bets; it uses the same function now. Two draws of one operation were a proven `redraw`; that is now suspected if the first was not overdue and the app still uses it. The guide states the rule.

**Cost.** A retry that changes a record's kind or key is `abandoned_write`, and no duplicate.

**Test.** `test_operation_with_two_different_writes`; `operation_repeats_a_write_only_with_its_kind_and_key_and_without_its_retry`; `refusal_of_another_write_of_its_operation_hides_no_late_bet`; `two_timely_draws_of_one_operation_are_only_suspected_if_both_are_used`.
