# The test of a slow replay failed on a busy host

- **Found by:** CI.
- **Symptom:** "the network did not become ready". With strace alone on a core that lost 93% of its time, the test failed in the same way, and the gateway was waiting for its fence.
- **Cause:** The test was wrong. It ran every node under strace, with clocks ten times as fast, so the first commit had 12 s instead of 120 s.
- **Fix:** It uses real clocks and delays ten times as long, and requires the launch to exceed 120 s. It passes under that load, and fails with release 0.3.0.
- **Wrong guess:** That libfaketime's reads of its file caused the stops. Their count was the same without the file.
- **Cost:** The test takes about 280 s instead of 30 s.
- **Test:** `test_slow_replay_exceeds_ready_timeout`.
