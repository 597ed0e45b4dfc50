# An evicted early round left a known draw timely

**Found by:** the model tester `acks`.

**Symptom:** After 1,030 early rounds and a gateway crash, a draw on a known value was not `late`.

**Cause:** From 1,024 entries on, an operator evicted the lowest due early round, although a draw on it could still lack its cutoff.

**Fix:** No entry is evicted. From 1,024 due entries on, the two oldest are merged.

**Rejected:** Evicting below the lowest stored reading. An operator that was down lacks readings, and an idle gateway's last one stays for good.

**Cost:** A timely draw is `late` if it names a round in the merged range, and still lacks its cutoff 1,023 early rounds later.

**Test:** `a_long_list_keeps_its_due_rounds_and_the_heights_of_new_ones`.
