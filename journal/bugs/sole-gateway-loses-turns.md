# A crash of a sole gateway used up the turns of a counted fault

- **Found by:** a review of [the fix for turns in the plan](crashed-gateway-loses-turns.md).
- **Symptom:** `delay_receipt` with `count = 1` had selected a write, and the gateway crashed before its commit. The fault then selected no write, reported none, and never ended. Under load and repeated crashes, `count = 1500` stopped at 1,362.
- **Cause:** A fault with one target on one machine, and every `per_key` fault, has its counters only in the gateway's counter file. A selection raised them at once, and only its own process could return an unused turn.
- **Fix:** The turns of unconfirmed selections are in the process's memory, and enter the file with the confirmation.
- **Cost:** A second lookup in the counter file for each selected request.
- **Test:** `test_crash_before_a_commit_leaves_the_turn_to_a_later_write`.
