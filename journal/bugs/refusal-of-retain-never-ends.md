# With `retain`, pending draws or one large write stopped all writes

**Found by** a model tester, in the unreleased [bound on the directory](retain-is-exceeded-without-a-bound.md).

**Symptom.** With over 1 MiB of pending draws, from a beacon outage or on a distant round, every write got 503 once the directory had twice its size. So ordering waited on the beacon.
With `retain = "32MiB"`, one write of 15 MB had the same effect for minutes. So had checkpoints with 60,000 rounds, and a copy with a smaller size for one retry window.

**Cause.** The bound counted all files, whatever kept them. Pending draws fail the audit before a removal. The last sealed segment always stays, and only further writes end the next one.

**Fix.** One invariant: writes are refused only while the removal can end that without a further write and without the beacon. `BacklogLimit` counts the sealed segments below the last one.
While the audit fails it refuses nothing, and afterwards it counts only the growth beyond that backlog. Otherwise the end of an outage would stop the writes for the length of its audit. The backlog at a launch is exempt too.

**Cost.** While the audit fails, the directory again has no bound but the disk, and `status` names the cause. The first refusal comes later, by the files that are no sealed segments.
Under 90 s of overload with a size of 40 MiB, the directory had between 125 and 439 MiB.

**Tests.** `tests/regressions/test_retention_backlog.py`, `backlog_is_refused_only_after_growth_beside_a_passing_audit`. The earlier test of the refusal filled `logs/`,
which no removal can free. It now holds an export's lock, and writes records.
