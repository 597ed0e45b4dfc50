# A stopped local process uses up a timed fault

**Found by:** the model tester `splits`. 0.3.0 has it too.

**Symptom:** On one machine, a gateway is stopped with SIGSTOP for 8 s. `inject_fault("refuse_write", duration="3s")` returns after those 8 s, and its block runs without the fault.

**Cause:** The [wait before a timed fault](fault-start-precedes-stopped-gateway.md) read only the statuses of other machines. The coordinator awaited its own processes after the start.

**Fix:** That wait includes the local processes, from the moment that `/proc` shows a pending SIGSTOP or a stopped thread.

**Failed attempt:** `waitid` alone, which reports a stop only after the last thread's. On a busy host, 2 of 9 commands preceded that.

**Cost:** While a local process [that may be affected](timed-fault-waits-for-other-validator.md) stays stopped, a timed fault starts 10 s later. Each timed fault reads one file per thread of those processes.

**Open:** A local target that continues 10 to 30 s after the command still uses up the duration; after that, the command fails. A longer timeout only moves this window.
Counting the duration from the last acknowledgement would lengthen the fault on the other targets, and has not been tried.
Refusing the fault if such a process is still stopped after 10 s was tried. It also refused `pause --validators leader --duration 60s` while another validator was stopped,
which works without it, because the targets are selected after the wait.

**Test:** `test_stopped_local_process_expires_timed_fault`.

**Closed** by [the controller](../controller.md). A fault with a `duration` waits for no stopped process.
