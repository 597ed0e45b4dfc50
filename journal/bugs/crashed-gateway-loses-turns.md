# A counted fault selected too few requests after a gateway's crash

- **Found by:** a model tester, whose `count = 3000` [stopped at 2,986](exhausted-fault-stays-listed.md).
- **Symptom:** A gateway crashed after the controller had committed its turns, and before its requests had used them. No later request got those turns.
- **Cause:** The plan learns of a turn's use only with the next commit. So it could not tell an unused turn from one that was used just before the crash, and kept both.
- **Fix:** A request counts its use in the gateway's counter file, which the supervisor keeps in memory across the gateway's processes. The next process reads those counts at its start, and its proposal replaces its predecessor's turns by them.
  The faults without counters in the plan [needed their own fix](sole-gateway-loses-turns.md).
- **Rejected:** Returning every turn whose use is not committed selects more requests than `count`. A second commit before the use has the same gap after it.
- **Cost:** Three more system calls on a file in memory for each selected request.
- **Still open:** The turns return only when the gateway restarts; its supervisor could return them earlier. If the machine is lost, nothing shows whether a response had left it, so no design is exact. The fault then selects too few rather than too many.
- **Test:** `test_unused_turns_of_a_crashed_gateway_go_to_later_requests`, which is expected to fail without the restart.
