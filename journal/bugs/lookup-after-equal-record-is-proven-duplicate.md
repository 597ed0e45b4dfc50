# A lookup after an equal record is a proven duplicate

Found by a model tester. Two players placed equal bets, and the first lost its receipt.

**Cause.** `LostWrite::check_copies` counts only a lookup before the copy.

**A limit.** These are the requests of a retry under a new key, followed by a read, so [no rule removes the finding](../trace-assumptions.md#four-further-directions) without passing that defect. It stays proven, and now states its assumption and the remedy: `Wildgate-Operation`.

**Test.** `lookup_after_an_equal_record_of_another_player_needs_operations`; `test_lookup_after_an_equal_record_of_another_operation`.
