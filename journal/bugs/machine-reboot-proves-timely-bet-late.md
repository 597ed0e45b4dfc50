# A reboot of a gateway's machine proves a timely bet late

Found by a model tester. The finding was suspected during the outage, and proven after it.

**Cause.** `add_machine_gaps` records the silence as a pause, although the machine's `instance_id` has changed.

**Open.** No fix has been tried. It should become a crash.

**Test.** `test_reboot_of_a_gateways_machine_proves_no_late_bet`, an expected failure.
