# A power loss forgot a clock reading

**Found by:** a model tester, as a lead. The test showed it on real processes.

**Symptom:** A draw was saved 10 s before its round while the operators were paused. After a power loss it was `late`.

**Cause:** Only `clocks.bin` had the reading, and that file was never fsynced.

**Fix:** A thread fsyncs the file after each write, the first time with its directories. No receipt waits for it, so a reading that has
reached neither the disk nor an operator is still [lost](../late-flag.md#what-no-design-removes).

**Cost:** A thread per gateway, and at most two fsyncs a second while it saves draws.

**Test:** `test_power_loss_forgets_clock_reading`.
