# A counted fault selected too few requests after a gateway's crash

- **Found by:** a model tester, whose `count = 3000` [stopped at 2,986](exhausted-fault-stays-listed.md).
- **Symptom:** A gateway crashed after the controller had committed its turns, and before its requests had used them. No later request got those turns.
- **Cause:** The plan learns of a turn's use only with the next commit. So it could not tell an unused turn from one that was used just before the crash, and kept both.
- **Fix:** A request counts its use in the gateway's counter file, which the supervisor keeps in memory across the gateway's processes. The next process reads those counts at its start, and its proposal replaces its predecessor's turns by them.
  The faults without counters in the plan [needed their own fix](sole-gateway-loses-turns.md).
- **Rejected:** Returning every turn whose use is not committed selects more requests than `count`. A second commit before the use has the same gap after it.
- **Cost:** Three more system calls on a file in memory for each selected request.
- **Still open:** If the machine is lost, nothing shows whether a response had left it, so no design is exact. The fault then selects too few rather than too many.
- **Tests:** `test_unused_turns_of_a_crashed_gateway_go_to_later_requests`. `test_unused_turns_of_a_lost_machine_go_to_later_requests` is expected to fail.

## A gateway that stays down

The turns first returned only at the gateway's restart. Now its supervisor reads the counter file while the gateway has no process, and proposes the same settlement, within 250 ms and a commit.
It repeats that if a late proposal of the dead process has reopened the share. It leaves a share of which its file knows nothing, because that process may run on another machine.

## Two forms of unconfirmed turns

A model fixer checked whether `pending_turns` and a share's used turns can become one form. They stay separate:

- A share's turn must be in the plan before its use, or two gateways could take it. So a crash leaves it there, and the file says which turns to return.
- Any other turn need not be stored before its use, so a crash returns it by itself. As a share it would need a second entry in the file for each key of a `per_key` fault, and a list of those keys for the settlement.

The ids of the counters need no format version. The file is in memory, and only one supervisor and the children of its own executable use it. The ids in the plan are those of release 0.5.0, and all machines of a launch run one release.
