# `end_fault` skips the minority after a 404

**Found by:** the model tester `arcades`. A regression of [preferring the majority](sdk-hides-unconfirmed-fault-end.md).

**Symptom:** An SDK starts a fault while three machines are all separated. The other two reconnect. `end_fault` returns, and the client's gateway keeps the fault.

**Cause:** The majority answered 404 for an id above its own, although a machine that it did not reach had issued that id. The response named no
`unreachable_machines` on which to repeat the end. Python and TypeScript take 404 for a fault that has ended; Rust and `heal ID` fail with it.

**Fix:** The supervisor answers 404 only if all machines have answered and none knows the id. Otherwise a majority answers as for any other end. No client changes.

**Cost:** One more exchange for an unknown id. While a machine is unreachable, `heal` with a mistyped id succeeds, and names that machine.

**Test:** `test_end_fault_skips_minority_after_404`.
