# Two writes of one operation are a proven duplicate

Found by a model tester. The guide advises one name for all requests of an action, here a debit and a bet.

**Cause.** `LostWrites::add_saved_records` ignores their kinds and keys.

**Open.** No fix has been tried. It should require equal ones.

**Test.** `test_operation_with_two_different_writes`, an expected failure.
