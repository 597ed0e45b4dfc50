# A replacement registered as a first launch after an earlier replacement

- **Found by:** the model tester `annals`.
- **How it showed:** Of four machines, A was cut off while D first started. B was replaced while it reached only A, and recovered. Then D was replaced while C was down, and its validator
  started with `is_first_start=true`. It found its own votes in certificates and abstained, so nothing was lost. 0.3.0 has the bug too.
- **Cause:** A replacement copied the first incarnations only from the machines that answered its registration, of which one is enough. It then counted toward a quorum as its predecessor had.
- **Fix:** It also learns them in the exchanges of the plan that make it a witness. Those need a majority, which shares a machine with every quorum. Until then, a registering machine
  does not count its validators, and calls it again. If two machines name different first incarnations of a third, neither is kept, since either may belong to the replacement.
- **Rejected:** Calls to the registration route until a majority answers would reset the callee's statuses of the caller, and wait 10 s for each silent machine.
  All incarnations in every exchange would add about 18 kB to each of 650 machines' messages.
- **Cost:** A hash in a replacement's messages until it has reached a majority. Only a machine that knows other incarnations returns them. A first start whose quorum needs a replacement waits for
  that majority. A first launch exchanges nothing more than one flag.
- **Limits:** Both are reasoned, not reproduced. A registration counts responses across attempts, so one that lasts through a responder's whole replacement counts the predecessor. The successor misses that
  incarnation if its majority has heard nothing of the registering machine. A replacement that an earlier release made a witness keeps its gaps.
- **Tests:** `test_replacement_is_taken_for_first_launch` and `neither_of_two_conflicting_incarnations_counts_as_first`. `test_late_machine_counts_replacement_after_majority` shows that the new wait ends.

**Closed** by [the controller](../controller.md). The committed plan records which machines have run, and the registration is gone. The seeded test of the protocol asserts one first start per machine.
