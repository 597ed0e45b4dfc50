# The card game compared no cards under `app-suite`

- **Found by:** a model's reading of the example.
- **Symptom:** A house that pays the lower rank passed.
- **Cause:** The preset makes each key's first draw `late`. Each hand has its own key and one draw, so the house forfeited every hand, whatever the cards. No test checked the rule itself either, since the house and the auditor share it.
- **Fix:** A second test injects a fault on its hand's key, so that the preset's faults skip its draw. A third checks the payouts against the ranks.
- **Cost:** One more hand in each run.
- **Tests:** `test_app_suite_exposes_a_wrong_comparison_of_cards` in `tests/examples`.
