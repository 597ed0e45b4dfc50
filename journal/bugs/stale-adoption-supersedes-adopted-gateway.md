# An isolated adoption outranked a later one

- **Found by** the model tester `upgrades`.
- **Symptom.** A machine that had adopted a gateway alone took it from the majority's adopter when it returned.
- **Cause.** Both adoptions had the same sequence, and the higher machine index won.
- **Fix.** An adoption first merges a majority's state, and is refused without one.
- **Cost.** No adoption in a minority, where the gateway could not start anyway.
- **Tests.** `gateway_restarts_only_with_a_majority`.
