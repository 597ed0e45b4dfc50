# A failover across three gateways was a proven retry storm

Found by a model tester. One task waited for each gateway's own `Retry-After`, and tried the next gateway 150 ms after a 503, as the gateway's README allows.

**Cause.** The refusals of one idempotency key were one sequence on all gateways, so an attempt on the next gateway counted as a repeat.

**Fix.** An attempt is a repeat only within the `Retry-After` of the gateway that gets it. The repeats on all gateways still add up.

**First attempt.** Each gateway's refusals were their own sequence. A second model tester then ran a loop that alternates between two gateways every 300 to 450 ms under `app-suite`.
Release 0.5.0 proves it, and it was only suspected in 2 of 3 runs.

**Cost.** A loop's first attempt on each gateway is no repeat, so a loop that needs more than its `Retry-After` to return to a gateway has no finding.

**Tests.** `failover_is_a_storm_only_if_it_ignores_the_retry_after_of_one_gateway` and `repeats_of_a_loop_on_several_gateways_add_up`.
