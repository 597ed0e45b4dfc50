# A crash during the retry's commit hid a refused late bet

- **Found by:** the model tester `wagers`.
- **Symptom:** With two gateways, a late bet was refused until its draw was ready. Its gateway crashed while the retry was committed, and the run passed with nothing unchecked.
- **Cause:** The stored event of an open write had the retry's time, at which the other gateway found the draw ready.
- **Fix:** The event also has the time since the refused attempt.
- **Cost:** One number in each write's event.
- **Test:** `test_crash_hides_refused_late_bet`.
