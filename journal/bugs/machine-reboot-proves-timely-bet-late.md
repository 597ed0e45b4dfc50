# A reboot of a gateway's machine proves a timely bet late

Found by a model tester. The finding was suspected during the outage, and proven after it.

**Cause.** `add_machine_gaps` records the silence as a pause, although the machine's `instance_id` has changed.

**Fix.** A gateway's lost entries reach back to the start of its silence, unless it has recorded a request since. That also covers a gateway that another machine adopts, which a rule on `instance_id` alone would miss. A machine that restarts between two collections counts as silent from its last page.

**Cost.** None.

**Test.** `test_reboot_of_a_gateways_machine_proves_no_late_bet`; `silence_of_a_machine_that_has_lost_its_entries_may_hide_a_timely_attempt`.
