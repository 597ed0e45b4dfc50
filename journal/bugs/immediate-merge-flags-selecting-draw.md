# A merge flagged the draw that selected a leak

**Found by:** the model tester `signers`. It was a regression of the announcements of early rounds.

**Symptom:** With over 1,024 separate leaked rounds, 7 of 8 draws that selected a round next to one of them were `late`.

**Cause:** The list was merged after the insertion, so the new entry took its neighbor's lower saved height at once.

**Fix:** The merge precedes the insertion.

**Cost:** None.

**Test:** `a_new_entry_of_a_long_list_keeps_its_height`.
