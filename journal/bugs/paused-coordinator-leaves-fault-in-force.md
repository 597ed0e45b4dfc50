# A paused coordinator left a fault in force

- **Found by:** the model tester `apps`.
- **Symptom:** The end of an `inject_fault` block failed with 502 after 60 s, and the fault stayed under the next coordinator.
- **Cause:** The forwarding supervisor waited for the former coordinator beyond the takeover.
- **Fix:** It repeats a GET or DELETE when the coordinator changes. The block ended after 15 s.
- **Cost:** None.
- **Tests:** `test_paused_coordinator_leaves_fault_in_force`.
