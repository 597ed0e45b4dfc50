# A proof from the gateway does not count as a check

Found by a model tester. The app read a page from a validator, and its proof from the gateway.

**Cause.** `DirectReads` accepts only a proof from the same node.

**Fix.** A proof from another node leaves the finding suspected. Withdrawing it would let a test's own proof erase the finding.

**Cost.** An app that trusts a validator, and reads a proof for another purpose, is only suspected.

**Test.** `test_record_of_a_validator_with_a_proof_of_the_gateway`.
