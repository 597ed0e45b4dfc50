# A correct app got `abandoned_write` across a gateway crash

- **Found by:** the model tester `verdicts`.
- **Symptom:** An app with all of its 2,000 receipts got several findings.
- **Cause:** The answered retries and the reads since the last inquiry were only in the killed process.
- **Fix:** Each change of the observer is an event, which the gateway appends to a file in memory before it answers. The supervisor holds that file, so it survives SIGKILL and a wipe. The next process replays it, and the supervisor does while the gateway is down. Snapshots bound its size. Counting the gateway's last 60 s as unchecked was rejected: it erases true findings, and makes a correct run inconclusive.
- **Cost:** Two system calls under one lock for each write, and one for each read. Saturated single-record writes fell from about 24,000 to 17,600 a second (development profile, loaded machine, medians of three runs). A gateway's file takes 4 MiB plus up to four snapshots. The [loss of a whole machine](false-abandoned-write-after-lost-machine.md) still loses the file.
- **Tests:** `test_false_abandoned_write_after_gateway_crash` in `tests/regressions`; `crates/findings/tests/rules/crashes.rs`.
