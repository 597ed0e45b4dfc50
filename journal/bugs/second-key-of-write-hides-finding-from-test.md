# A test lacks the finding of a write with two keys

Found by a model tester. The write had a wallet's debit before the bet.

**Cause.** `Finding` and `SelectedRequest` keep only the first record's key.

**Fix.** The checker passes all keys of the write to [one function](../attribution.md), and a gateway reports the other keys of a selected write.

**Cost.** Up to 1 KiB more for each selected request; further keys are not attributed.

**Test.** `test_fault_on_the_second_key_of_a_write_belongs_to_its_test`.
