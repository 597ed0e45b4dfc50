# A restart in a long operator outage made timely draws late

**Found by:** the model tester `beacon`.

**Symptom:** With two operators down for 1,300 rounds, a gateway restart made 274 timely draws late.

**Cause:** `clocks.bin` and the lists for the operators held only the earliest 1,024 readings.

**Fix:** The file holds all readings. Each list ends with the latest one, so the remaining operator receives them all, for
the case of a wipe.

**Cost:** During an outage `clocks.bin` grows by 57 bytes per round with a draw, and that operator's file by one reading.
Both are rewritten whole.

**Tests:** `more_readings_than_one_list_holds_survive_a_restart_or_a_wipe`.
