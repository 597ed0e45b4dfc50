# A former interim coordinator won an even partition

- **Found by:** the model tester `interims`, as a regression of [an earlier fix](fewer-changes-win-even-partition.md).
- **How it showed:** One change on a machine that had once replaced the coordinator outranked five on the coordinator's side.
- **Cause:** That machine kept its `majority_clock_ms` when it became a follower again, whereas the coordinator now clears its own in a minority.
- **Fix:** A machine clears it at each update from its coordinator.
- **Cost:** None.
- **Test:** `test_former_interim_coordinator_wins_even_partition`.
