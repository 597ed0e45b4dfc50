# A bet that was saved twice across a crash passed if both copies were in one block

- **Found by:** the model tester `requests`.
- **Symptom:** Gateway 0 crashed during a stall, the app resent its bet through gateway 1, and the run passed with nothing unchecked.
- **Cause:** The search for copies started after the block of the interrupted write, although its attempt had ended at the crash.
- **Fix:** It starts after the last height that the crashed process saw. It omits the batches of that process, whose equal records were concurrent and are no retries.
- **Cost:** On an idle gateway that height can be a second old, so an equal record through another gateway in that second counts as a copy.
- **Tests:** `copy_may_be_committed_before_the_interrupted_write_unless_it_was_in_flight_too`.
