# The report of a refused attempt hid that of the saved one

- **Found by:** the model tester `croupiers`. No release has it.
- **Symptom:** A late bet was refused on gateway 0 and saved on gateway 1, which then crashed. It was unchecked, although gateway 1 had reported it.
- **Cause:** The inspector probed the report of gateway 0 first. That stayed unchecked without gateway 1's admission time, and the other report stayed queued.
- **Fix:** The saving gateway's report on the same draw replaces such a report.
- **Cost:** One more probe of such a bet.
- **Test:** `report_of_a_refused_attempt_hides_no_report_of_the_saved_one`.
