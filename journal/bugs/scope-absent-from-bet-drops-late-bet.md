# A bet without the pointer of `scope` is compared with no draw that has it

It remains from the fix of [a bug that a model tester found](scope-absent-from-draw-drops-late-bet.md).

**Cause.** The checker indexes draws by key and value together, so it cannot list those of one key.

**Open.** No fix has been tried. It needs an index by key.

**Test.** `test_late_bet_without_the_pointer_of_scope`, an expected failure.
