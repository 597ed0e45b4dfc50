# A `scope` that only the bets had turned `bet_after_draw` off

Found by a model tester. The guide's draws have empty `data`, and the run passed without a diagnostic.

**Cause.** A missing value counted as another hand.

**Fix.** A bet is also compared with the draws on its key that have no value, and is then suspected. [The
reverse](scope-absent-from-bet-drops-late-bet.md) is open.

**Cost.** One more lookup for each bet with a value.

**Test.** `bet_after_a_draw_without_the_pointer_of_scope_is_suspected`.
