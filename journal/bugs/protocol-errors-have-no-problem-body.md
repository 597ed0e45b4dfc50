# Some errors were not problems

**Found by** the model testers `outside` and `access`.

**Symptom.** Large headers got an empty 431, a space in the target an empty 400, and a write with `?allowlate=true` got
200.

**Cause.** hyper answers the requests that it cannot parse by itself. The write route looked only for its one parameter.

**Fix.** hyper's own response is dropped and replaced by a problem. Writes check their query as reads do.

**Cost.** A write with an unknown or repeated query parameter now gets 400.

**Tests.** `test_protocol_errors_have_no_problem_body` in `tests/regressions`;
`unparsable_request_gets_a_problem_after_the_earlier_responses`, `unknown_and_repeated_parameters_are_refused`.
