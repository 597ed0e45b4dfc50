# A resume hid the closed on-demand rounds

- **Found by:** the model tester `connectors`.
- **Symptom:** After `down` and `up`, operators answered 404 for every round, and the gateway for skipped ones.
- **Cause:** Operators store no closure, and connected before the restarted writer had one to send.
- **Fix:** A writer also sends its closure once it has caught up.
- **Cost:** One message per operator and start.
- **Tests:** `test_resume_hides_closed_on_demand_rounds`.
