# One instruction forced two consecutive draws

**Found by:** the model tester `history`.

**Symptom:** A draw through one gateway, and after its receipt a draw through another, were both forced.

**Cause:** Each gateway used the instructions that were pending in its own view of the chain, which could be stale.

**Fix:** A writer claims an instruction in an empty batch, and uses it only after its claim has been committed as the first.
Letting the ledger ignore a second use was rejected: a proof has only the draw's own header, so it could have shown the
ignored outcome, and stored chains would have needed a new version.

**Cost:** A forced draw holds its gateway's writes for one commit. A claim of a stopped gateway blocks the
instruction until that gateway restarts or the instruction is repeated. No format changed.

**Tests:** `test_instruction_forces_two_consecutive_draws` and
`the_first_claim_holds_until_its_use_its_writers_fence_or_a_new_instruction_once_it_is_overdue`.

[The write lease](../write-lease.md) has since replaced claims, and the tests of claims alone are deleted.
