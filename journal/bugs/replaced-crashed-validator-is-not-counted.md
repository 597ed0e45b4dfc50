# The validator of a replaced machine did not count as lost

- **Found by:** a model tester.
- **Symptom:** If a `crash` covered it, or the network came from `--from`, a wipe of another validator was applied, and 4 validators never committed again. A machine that rebooted with a damaged log released a deferred wipe too.
- **Cause:** A loss was derived from a missing directory of a node that had run, or from the report of its process. A replacement has run no node, a restored share has a log, and the machine answered before the process had reported.
- **Fix:** The admission of a replacement stores all its validators in `unproven_validators`, until each is settled. After any start of a machine, a validator counts as missing until its first report, which says whether it has a voting state.
  Waiting until it is settled was rejected: a hostile validator may never be, so `chaos` would postpone every wipe after a resume.
- **Cost:** A validator that a `crash` keeps down across a reboot defers the wipes that would exceed `f` with it.
- **Tests:** `test_replaced_crashed_validator_is_not_counted`, `test_returning_machine_releases_deferred_wipe`, `test_backup_of_one_small_machine_counts_as_lost_until_it_has_caught_up`.
