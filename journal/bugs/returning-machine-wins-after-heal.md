# A replaced machine took the writes back after any earlier `heal`

- **Found by:** the model tester `archives`.
- **How it showed:** A frozen machine was replaced, and then continued. In 5 of 14 runs its gateway superseded the replacement's, and each `heal` left 503.
- **Cause:** [A superseded process was restarted for any heal since its start](heal-misses-superseded-gateway.md), on both machines.
- **Fix:** Only a replacement does so. Another machine needs a heal after the report of the supersession. A bound on the heal's age was rejected: within it, both machines would still restart in turn.
- **Still open:** A replaced machine that was itself a replacement can fence back once for each heal, as the model tester `majorities` showed in 2 of 6 runs. A full fix needs the other machines to tell it that it was replaced. The manual's step, to stop it and run `heal`, ends that.
- **Test:** `test_returning_machine_wins_after_heal`.
