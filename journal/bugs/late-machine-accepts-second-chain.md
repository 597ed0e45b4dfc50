# The last machine of a launch was no witness of the others

**Found by:** the model tester `restores`.

**Symptom:** The validators' machine and gateway 0's were replaced by fresh copies while gateway 1's machine ran with the
whole log. They started a second chain, and position 0 was confirmed twice.

**Cause:** A machine learned an incarnation only from that machine's registration. One that started after those, but before
the network was ready, learned none.

**Fix:** Each response to a registration has the responder's incarnation too. All known incarnations in each response would
be cubic in the number of machines.

**Cost:** None.

**Test:** `test_late_machine_accepts_second_chain`.
