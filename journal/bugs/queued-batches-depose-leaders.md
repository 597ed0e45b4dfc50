# Batches that waited for the uplink deposed honest leaders

- **Found by:** a chance failure of `test_backlog_never_drains_slow_uplink` in CI, with 4,829 of 5,000 records a second.
- **How it showed:** On 20 Mbit/s, the backlog of a 20 s outage took about 90 s to drain in 14 traced runs, and remained after 100 s in two. Leaders changed every few seconds, and each change repeated an upload.
- **Cause:** Only the oldest batch's upload postponed the deadline. A batch that had left just before its predecessor's commit was timed from its arrival, so its seconds in the gateway's own queue used up the leader's slack.
- **Fix:** A later batch's start time follows the clock, one block interval behind, while part of it is unsent. In eight runs the backlog drained in 46 to 74 s, on a loaded machine. The test also had a race: it read its first count after `heal`, and one traced run committed 85,000 records within 2 s of that. It now reads the count and the time before `heal`. CI's output does not show which of the two caused the failure.
- **Cost:** A hostile leader that reads slowly is no longer charged for the wait of later batches. It must still commit a batch about every two base timeouts.
- **Test:** `wait_behind_an_earlier_upload_does_not_count_against_the_leader`.
- **Open:** The model tester `uplinks` ran 10 validators with a load of 14.5 of 20 Mbit/s. The backlog of a 20 s outage fell for about a minute, and then stayed at 12 to 15 s until the end of the run at 100 s, in one run on each of two builds.
  The cause was not traced, and no fix was tried. The suspected cause is that each epoch's change of leader repeats the running upload. `test_backlog_persists_near_uplink_capacity` is expected to fail.
- **Closed** for that load by [uploading only the payload](../leader-change-cost.md#a-full-uplink), which also has the trace.
