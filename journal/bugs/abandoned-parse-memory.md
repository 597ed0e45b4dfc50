# Parses for disconnected clients had no limit

**Found by** the model tester `gateway`.

**Symptom.** Seven clients that repeated a 16 MB request and left after 0.1 s took the gateway to 2.8 GiB.

**Cause.** A disconnect released the body's reservation while its parse continued on a blocking thread.

**Fix.** The reservation moves to that thread.

**Cost.** Such clients can now get 429 while their abandoned bodies are parsed.

**Tests.** `test_abandoned_parse_memory` in `tests/regressions`.
