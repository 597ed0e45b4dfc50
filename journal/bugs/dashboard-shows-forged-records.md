# The dashboard shows the records of a lying validator as the log

Found by a model tester. Gateway 0 was down, and the last gateway trusted a validator with `lie_to_clients`.

**Cause.** `Sampler::create_request` takes the first ready gateway.

**Fix.** It skips the trusting gateway, for the timeline's heights too.

**Cost.** While only that gateway runs, the page says that the log cannot be read.

**Test.** "the log shows no record from a gateway that trusts a lying validator" in `tests/dashboard/regressions.test.ts`.
