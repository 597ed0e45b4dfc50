# A test lacks the finding of a write with two keys

Found by a model tester. The write had a wallet's debit before the bet.

**Cause.** `Finding` and `SelectedRequest` keep only the first record's key.

**Open.** No fix has been tried. They should keep all keys.

**Test.** `test_fault_on_the_second_key_of_a_write_belongs_to_its_test`, an expected failure.
