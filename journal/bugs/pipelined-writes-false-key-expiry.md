# Pipelined writes got 503 for a wait that they had not had

- **Found by:** a model tester.
- **Symptom:** With three 40 kB writes in flight, writes of 80 ms were refused as older than 2 s.
- **Cause:** The arrival time did not advance while the connection's socket was never empty.
- **Fix:** Bytes beyond those that the socket held at a read are dated after that read. A wait also refuses nothing while no key is forgotten.
- **Cost:** A wait in the client's own socket counts toward the retry window, like one in a proxy.
- **Tests:** `test_busy_pipeline_does_not_age_its_new_writes`.
