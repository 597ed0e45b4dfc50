# A reboot of the controller made an inconclusive run pass

Found by a model tester. A fault that had selected no request was missing from the report, with half of the records.

**Cause.** The log of faults and the samples are only in the supervisor's memory.

**Fix.** A supervisor that started after the network became ready marks its timeline as partial, and the run is inconclusive. The
report still lacks the earlier faults and records, and says so.

**Cost.** A run that tested all its faults is then inconclusive too.

**Test.** `test_reboot_of_the_controller_keeps_an_untested_fault`.
