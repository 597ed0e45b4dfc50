# One idle repetition of a fault made the run inconclusive

Found by the model tester `verdicts`. The repetitions of a `lose_response` selected 5, 5 and 0 requests, and the run exited
with 3.

**Cause.** Each repetition was judged alone.

**Fix.** A fault with `every` is unmatched only if none of its repetitions selected a request.

**Cost.** None. Only the latest 1,000 faults are compared.

**Tests.** `test_idle_repetition_makes_run_inconclusive`.
