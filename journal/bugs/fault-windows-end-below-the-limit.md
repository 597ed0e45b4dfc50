# Open windows of request faults ended below the documented limit

- **Found by:** a review of [the shared map](fault-windows-end-at-capacity.md).
- **Symptom:** With 350,000 to 400,000 open windows, some ended early, and the warning said that 400,000 were open.
- **Cause:** The limit also counted expired windows, and each pruning kept at most 350,000.
- **Fix:** A pruning ends open windows only if it finds 400,000. The next one follows after at least 50,000 insertions, so the cost per insertion stays constant.
- **Cost:** A map has up to 450,000 entries.
- **Test:** `no_window_ends_early_below_the_limit_of_open_ones`.
