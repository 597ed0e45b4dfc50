# A change of faults returns before a stopped gateway has it

**Found by:** the model tester `arcades`. A regression of [an earlier fix](timed-fault-beside-stopped-node.md).

**Symptom:** A gateway on another machine than the coordinator is stopped with SIGSTOP for 2 s. `start_fault` returns at once, and a write that is sent
afterwards is saved despite `refuse_write`. After `end_fault`, it gets 429.

**Cause:** The machine answers an exchange without waiting for a stopped process, and the command waited only for that answer. Once it continues, the
gateway's HTTP threads run beside the thread that reads the directive.

**Fix:** The coordinator holds the response until no machine reports a `blocked_revision`, for up to 10 s. A timed fault instead waits before its start, for the
stopped processes of the roles that it affects, so that the wait does not use up its duration.

**Cost:** While a process stays stopped, each such command takes 10 s, and an SDK's `end_fault` 20 s.

**Open:** After a longer stop, as in 0.3.0, the command names the machine in `unreachable_machines`, which the SDKs do not report, and the first requests can precede
the directive. So can those to a process that stops in the milliseconds between a timed fault's wait and its start. An error instead would keep every test from
injecting a fault beside one stopped gateway. A barrier before each request of a gateway has not been tried.

**Test:** `test_fault_start_precedes_stopped_gateway`.

**Closed** by [the controller](../controller.md). A stopped gateway reads its directive before its next request, and no command waits for it.
