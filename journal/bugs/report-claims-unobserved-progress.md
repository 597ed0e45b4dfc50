# The report made claims about the time after the last commit

- **Found by:** a model that tested release 0.4.0.
- **Symptom:** For a run that ended without a quorum, "Views timed out" was 0 and the lane `beacon value` stayed green.
- **Cause:** Both come from committed heights. A second without a height kept the lane's state, and added no timeout.
- **Fix:** The lane covers only seconds with a height. The count reads "unknown" or "at least" if no height followed the last loss of the quorum.
- **Rejected:** Bridging short gaps would paint a short outage green. Without a quorum no timeout certificate forms, so there is no agreed count to show.
- **Test:** `beacon_value_is_drawn_only_while_heights_commit`, and "a run that ends without a quorum" in `report.test.ts`.
