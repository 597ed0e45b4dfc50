# Two tests depended on a gateway that never stalls

- **Found by:** a run of the suites under load, and a model tester.
- **Symptom:** `test_suspected_findings_have_their_open_fact` found no finding. `abandon_write` could report a write as queued that the gateway had not read yet.
- **Cause:** The first expected `needless_allow_late`, which is rightly omitted for 30 s after a gap in the trace. A gateway whose heartbeat is 250 ms late has such a gap, and so has one that an earlier test has crashed.
  The second took 500 ms without an answer to a conflicting write as proof that the key was queued.
- **Fix:** The first causes a suspected `unsafe_draw_retry`, which gaps do not hide. The second looks the key up as a forwarding gateway does. The product is unchanged.
- **Cost:** `abandon_write` depends on the encoding of that lookup, and fails if it changes.
- **Tests:** That test, and `full_queue_answers_429_and_never_saves_the_refused_write`.
