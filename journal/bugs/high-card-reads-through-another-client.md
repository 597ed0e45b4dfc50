# The C# example read its records through another client

Found by a model fixer, in [a sweep over new seeds](../verdicts-over-seeds.md). With two gateways, `explore` reproduced a missing payout in the correct high card.

**Cause.** The verdict was right. A test wrote through a new client and checked through the fixture's, which had moved to the other gateway after a refusal. Under `lag_reads` that gateway lacked the payout, as the guide warns.

**Fix.** The test reads through the client that has written, after each of its two passes.

**Test.** The search's scenario of seven faults failed 5 of 16 runs before, and none of 16 after. It depends on timing, so no test runs it.
