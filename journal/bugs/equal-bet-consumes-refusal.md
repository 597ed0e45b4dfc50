# A refused bet got `bet_after_draw` if an equal bet was saved meanwhile

- **Found by:** the model tester `requests`.
- **Symptom:** A bet without an idempotency key was refused, an equal stake and the draw were saved, and the retry was reported. 0.3.0 passed.
- **Cause:** The fix of [the equal late bet](equal-bet-after-draw-passes.md) took every saved equal bet for the retry.
- **Fix:** A refusal ends only with a write under its idempotency key, or with a bet that would be late without it. The tester proposed to tell the two by `Retry-After`, but the second stake may follow it while the first still backs off.
- **Cost:** An app that retries without its key, saves the draw and then sends one equal late bet passes, as in 0.3.0. Its requests (refused bet, saved bet, draw, saved bet) are those of the correct app.
- **Tests:** `test_equal_bet_consumes_refusal` in `tests/regressions`; `equal_bet_before_the_draw_leaves_the_refusal_to_its_retry`.

**Closed** by [the trace's checker](../trace-checker.md). Suspected without a key. Tests: `refusal_explains_no_bet_once_its_write_is_saved_on_any_gateway`.
