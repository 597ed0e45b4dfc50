# Two drifts that did not overlap made a timely draw late

**Found by:** the model tester `rounds`. It was a regression of [the early rounds](round-of-ended-drift-is-not-late.md).

**Symptom:** Operator 0 drifted ahead and was healed, and then operator 1 drifted. A draw that was saved 20 s ahead was `late`.

**Cause:** The healed operator kept its future rounds pending, completed them with the other's partials, and sent them to the writers as early rounds.

**Fix:** An operator ignores the partials of a round that it may not sign, and drops such a round before it repeats its requests.

**Cost:** A round that is in flight at the end of a drift needs [a further message](paused-drifting-operator-leaves-known-draw-timely.md).

**Test:** `drifts_that_do_not_overlap_compute_no_early_round`.
