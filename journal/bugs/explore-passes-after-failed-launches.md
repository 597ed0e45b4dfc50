# `explore` passed although most of its networks did not start

Found by a model tester. Under a limit on threads, the queue failed within a second.

**Cause.** A run without a report was dropped, and one completed run sufficed for a pass.

**Fix.** Such a run is repeated alone. If that fails too, it counts in `unchecked_count`, and the search is inconclusive. The same
holds for a run without a failure whose trace is incomplete.

**Cost.** The repetition stops the other runs from starting meanwhile.

**Test.** `test_schedules_that_cannot_start_make_the_search_inconclusive`.
