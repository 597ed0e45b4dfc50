# A timed fault is not in force beside a stopped node

**Found by:** the model tester `majorities`. The first symptom is a regression of [an earlier fix](timed-fault-ends-before-start-returns.md).

**Symptom:** A validator is stopped with SIGSTOP, and a fault on it starts. Each later timed `refuse_write` returns before the gateway of that
machine has it. With a stopped gateway, a `refuse_write` of 5 s returns after 10 s.

**Cause:** A supervisor answered an exchange only once all of its nodes had acknowledged the plan, so one stopped process made the machine
silent. The start of a timed fault dropped its request to a silent machine before sending it.

**Fix:** An exchange does not wait for a process that `waitid` reports as stopped. The response carries its `blocked_revision`, so `unreachable_machines` still names
the machine. A silent machine is sent the plan, and has 250 ms to answer.

**Cost:** Beside a silent machine, the start of a timed fault takes 500 ms longer, half of that within the duration. A node that hangs without being stopped, as in a frozen
cgroup, still delays the first timed fault that affects it by 10 s.

**Tests:** `test_timed_fault_beside_stopped_validator` and `test_timed_fault_beside_stopped_gateway`.
