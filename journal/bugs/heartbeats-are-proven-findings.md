# Heartbeats without retries get proven findings

Found by a model tester. The first heartbeat of each key lost its receipt.

**Cause.** `LostWrite::report_findings` suspects only a kind that recurs on its key.

**A limit.** These are the requests of an abandoned or repeated payout, so [no rule removes the finding](../trace-assumptions.md#four-further-directions) without passing that defect. It stays proven, and now states its assumption and the remedy: `ignore_kinds`.

**Test.** `heartbeats_without_retries_need_ignore_kinds`; `test_ignored_heartbeats_without_retries`.
