# `request_count` in the reports was too low

- **Found by:** the model tester `verdicts`.
- **Symptom:** A fault selected 300 reads, and the report had 100.
- **Cause:** A gateway reported its counts once a second, and a crash lost the rest.
- **Fix:** The gateway [stores its observations](false-abandoned-write-after-gateway-crash.md), including these counts, and answers each inquiry with them. A run reads its final findings before its timeline.
- **Cost:** Those two reads no longer overlap.
- **Tests:** `test_request_count_is_too_low` in `tests/regressions`.
