# The fault that ended last vanished from the dashboard

Found by the model tester `pages`. A long fault disappeared at its end. A fault with 130 requests also listed 100 without
saying so.

**Cause.** The last 20 ended faults were chosen by their start.

**Fix.** They are chosen by their end, and a shortened list says so.

**Cost.** None.

**Tests.** `test_last_ended_fault_vanishes`, "a fault says that it lists only its first requests".
