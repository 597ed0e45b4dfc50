# Heartbeats without retries get proven findings

Found by a model tester. The first heartbeat of each key lost its receipt.

**Cause.** `LostWrite::report_findings` suspects only a kind that recurs on its key.

**Open.** No fix has been tried. It could prove only bets, draws and writes with an operation.

**Test.** `test_heartbeats_without_retries`, an expected failure.
