# A proof from the gateway does not count as a check

Found by a model tester. The app read a page from a validator, and its proof from the gateway.

**Cause.** `DirectReads` accepts only a proof from the same node.

**Open.** No fix has been tried. A proof from any node should count.

**Test.** `test_record_of_a_validator_with_a_proof_of_the_gateway`, an expected failure.
