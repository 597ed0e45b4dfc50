# A lookup after an equal record is a proven duplicate

Found by a model tester. Two players placed equal bets, and the first lost its receipt.

**Cause.** `LostWrite::check_copies` counts only a lookup before the copy.

**Open.** No fix has been tried. A later one could leave it suspected.

**Test.** `test_lookup_after_an_equal_record_of_another_player`, an expected failure.
