# Scheduled wipes that waited for a lost machine added up

- **Found by:** a model tester.
- **Symptom:** After the loss of 1 of 10 machines, `chaos` had 36 validators down under three deferred wipes, and writes failed from about 90 s until `heal`.
- **Cause:** A deferred wipe crashes its targets without an end. The schedule repeated the entry, and selected validators of the lost machine.
- **Fix:** A scheduled loss selects unavailable validators last. It is postponed before it starts if it would wait for one, or while its last start is deferred. One that started before the machine's timeout ends at that timeout.
- **Cost:** A scenario's wipes may select other validators than its seed would while a machine is unreachable.
- **Tests:** `test_postponed_wipe_takes_no_validator_down`, `scheduled_wipes_keep_no_validator_down_for_an_unavailable_one`.
