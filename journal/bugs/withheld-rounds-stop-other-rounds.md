# Many withheld rounds stopped all other rounds

**Found by:** the model tester `beacon`.

**Symptom:** With 100 validators and 2,400 withheld rounds, a draw on another key stayed pending.

**Cause:** Withheld deliveries filled the operator's outbox, which then dropped each new one.

**Fix:** A full outbox drops the delivery with the latest release time.

**Cost:** None: a gateway requests a dropped round again, as before.

**Tests:** `test_withheld_rounds_stop_other_rounds` and `a_full_outbox_still_releases_a_due_round`.
