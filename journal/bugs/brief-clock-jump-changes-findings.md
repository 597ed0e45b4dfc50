# A brief clock jump hid a `duplicate_write`

- **Found by:** the model tester `clocks`.
- **Symptom:** The clock was an hour ahead for 3 s between a 504 and a retry under another key. There was no finding, and nothing was unchecked.
- **Cause:** The inspector ended the 60 s search for copies by the gateway's wall clock, permanently.
- **Fix:** A node's answer also has its confirmed time, which ends the search. Readers expire by it too, since a forgotten lookup would turn a correct app's equal record into a copy.
- **Cost:** None known. Requests still have wall-clock times, so the search for a write that is lost during the jump ends late, as before.
- **Tests:** `test_brief_clock_jump_changes_findings`.
