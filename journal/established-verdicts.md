# A verdict passes only what was established

Testers made `explore` and `run` pass a defective app in more than ten ways. Most had one cause: the absence of a result looked like
a good result. A dropped run, a timeout without a replay, an empty checker and an empty log of faults each counted as a pass.

**Invariant.** A check passes only on evidence that it was made. Each source of results now says when it has none:

| Source | Without a result |
|---|---|
| A failure of `explore` | `undecided`, the default of `FailureStatus` |
| A schedule of `explore` | One more run alone, then `unchecked_count` |
| The findings of a machine that is not the controller | An unchecked request |
| The timeline of a controller that has restarted | `is_partial` |
| A file of `--report-dir` | The failed check `report` |

**Not done.** Replicating the log of faults would keep a verdict across a reboot, but puts it into every plan. A search that its time
limit cuts still passes, and says how many schedules it left out. The invariant has a process test for each source, and no property test.

The findings that are proven for correct apps, and the attribution to tests, are untouched. The README lists them.
