# One timeout from the machine's load made `explore` pass a hang

Found by a model tester. An app hung at a lost response to its third write, and `explore` exited with 4. If an earlier run with
`lose_response` also timed out once, the search exited with 0.

**Cause.** Timeouts are grouped by their type of fault, and only the first run of a group was replayed. Its status was given to all.

**Fix.** If the faults or the load explain a timeout, the group's other schedules run again, and then alone. The first that times out both times
replaces it. After a timeout that recurs in every replay, only the schedules that are mild or took too long are tried. Otherwise an
app whose timeout is below a gateway's restart would have each of its crashes shrunk.

**Cost.** One more run for each further timeout of a group, and one alone if it recurs. A search that has no time for them is `undecided`.

**Test.** `test_timeout_that_does_not_recur_hides_no_hang_under_the_same_type_of_fault`.
