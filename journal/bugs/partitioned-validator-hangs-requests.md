# A partitioned validator below the floor answered no request

**Found by** a model tester.

**Symptom.** Every request hung, also `/readyz`, while `status` listed the validator as running.

**Cause.** It waited for a checkpoint before it started its HTTP server. A gateway had the same order.

**Fix.** Both answer 503 once a join has taken 1 s.

**Cost.** None.

**Tests.** `test_partitioned_validator_below_the_floor_answers_503`.
