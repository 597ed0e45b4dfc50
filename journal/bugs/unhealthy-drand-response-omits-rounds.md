# An unhealthy `/drand/health` omitted its rounds

- **Found by** a model tester.
- **Symptom.** During a stall the 503 lacked `current` and `expected`, from which a monitor of drand computes the lag.
- **Cause.** The route returned a plain problem.
- **Fix.** The problem has both members. They are not fields of `Problem`, which would enlarge every result of the write path.
- **Cost.** None.
- **Test.** `test_unhealthy_drand_response_omits_rounds`.
