# A repeated instruction did not force the next draw

**Found by:** the model tester `draws`. No release had it.

**Symptom:** A gateway crashed between its claim and its draw, and `force_draw` was repeated 2 s later. The next draw was
ordinary, and a later one was forced.

**Cause:** A repeated instruction removed a claim only if that was already overdue.

**Fix:** A claim expires once it is both overdue and repeated, in either order.

**Cost:** None. Claims are not verified, so no format changed.

**Tests:** `test_repeated_instruction_ignored_after_claim` and
`the_first_claim_holds_until_its_use_its_writers_fence_or_a_new_instruction_once_it_is_overdue`.

[The write lease](../write-lease.md) has since replaced claims, and the tests of claims alone are deleted.
