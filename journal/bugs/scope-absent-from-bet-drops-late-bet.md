# A bet without the pointer of `scope` is compared with no draw that has it

It remains from the fix of [a bug that a model tester found](scope-absent-from-draw-drops-late-bet.md).

**Cause.** The checker indexes draws by key and value together, so it cannot list those of one key.

**Fix.** A draw with a value is also indexed under its key's group, with which a bet without a value is compared. The finding is suspected, as in the reverse case.

**Cost.** With `scope`, one more index entry per draw.

**Test.** `test_late_bet_without_the_pointer_of_scope`; `bet_without_the_pointer_of_scope_is_suspected_while_a_draw_on_its_key_is_pending`.
