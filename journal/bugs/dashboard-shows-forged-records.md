# The dashboard shows the records of a lying validator as the log

Found by a model tester. Gateway 0 was down, and the last gateway trusted a validator with `lie_to_clients`.

**Cause.** `Sampler::create_request` takes the first ready gateway.

**Open.** No fix has been tried. It should skip that gateway, or mark its answers.

**Test.** "the log shows no record from a gateway that trusts a lying validator" in `tests/dashboard/known-issues.test.ts`, an
expected failure.
