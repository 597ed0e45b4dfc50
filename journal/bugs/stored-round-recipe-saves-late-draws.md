# The crash-safe recipe saved first attempts on public rounds

- **Found by:** the model tester `connectors`.
- **Symptom:** On demand, with four threads, 61 of 100 draws were `late`.
- **Cause:** The recipe passed a stored `round` to the first call, and `round` implies `allow_late`.
- **Fix:** `on_round` gets each selected round before it is sent, and the recipe passes `round` only after a crash.
- **Cost:** Apps must adopt the new recipe: the SDK cannot tell a first call with `round` from a repeated one, which must keep its round.
- **Tests:** `test_on_round_gets_each_round_before_it_is_sent_without_allow_late`, its TypeScript equivalent, `the_callback_gets_each_selected_round`.
