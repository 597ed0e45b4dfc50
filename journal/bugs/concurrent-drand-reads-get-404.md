# Concurrent reads of skipped rounds got 404

**Found by** the model tester `ledger`.

**Symptom.** With 8 requests in flight, 3 of 500 skipped rounds were "not published"; with 500 in flight, up to 167.

**Cause.** Operators computed the rounds of HTTP requests highest first, which starved lower ones. Every timeout was
reported as 404.

**Fix.** That queue is first in, first out. A gateway answers 503 for a past round that it could not get, and so does an
operator unless its own fault withholds the round.

**Cost.** A request for a recent uncached round waits behind earlier requests, for up to 10 s if the queue is full.

**Tests.** `test_concurrent_drand_reads_get_404` in `tests/regressions`; `rounds_leave_in_the_order_of_the_queue`.
