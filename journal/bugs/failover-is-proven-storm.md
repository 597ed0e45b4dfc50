# A failover across three gateways was a proven retry storm

Found by a model tester. One task waited for each gateway's own `Retry-After`, and tried the next gateway 150 ms after a 503, as the gateway's README allows.

**Cause.** The refusals of one idempotency key were one sequence on all gateways, so an attempt on the next gateway counted as a repeat.

**Fix.** Each gateway's refusals are their own sequence, since a `Retry-After` applies only to the gateway that has sent it.

**Cost.** A loop that alternates between gateways needs 8 repeats on one of them, and has a finding for each.

**Test.** `failover_is_a_storm_only_if_it_ignores_the_retry_after_of_one_gateway`.
