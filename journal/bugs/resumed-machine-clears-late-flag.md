# Open: an operator that outlives its replacement clears the `late` flag

- **Found by:** a model tester.
- **How it showed:** A machine was paused and replaced, and the replacement published a round early. The original then got its address back and resumed. A draw on that round was not `late` in 3 of 3 runs. It was after a restart of the original.
- **Cause:** The operator answers from its memory until its supervisor has learned of the new generation and restarts it. The third operator has not signed the round either, and two answers decide.
- **Fix:** None is built, and the manual says to end the machine's processes before it returns. Three designs were considered:
  - An operator that has been paused or cut off could copy the rounds of both others. Then a pause beside a lost operator would stop all draws.
  - It could answer only while the controller confirms its machine. Then draws would need a majority of the supervisors.
  - Each answer could name its generation, and a gateway ignore those below the one in its plan. That costs no availability and is the likely fix. It changes the operators' messages, which embedded clients read too, and those have no plan.
- **Cost:** None.
- **Test:** `test_operator_that_resumes_after_its_replacement_does_not_clear_the_flag` is expected to fail.
