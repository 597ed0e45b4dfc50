# Open: `heal` cannot continue a stopped node that has large faults

- **Found by** a model tester.
- **Symptom.** With 300 kB of faults and a SIGSTOP from outside, each `heal` fails after 20 s.
- **Cause.** `converge_process` awaits a write to the node's full control socket, so the node's task reads no further directive and sends no SIGCONT.
- **Direction.** Send the directive as one more branch of the task's `select!`. No fix has been attempted.
- **Test.** `test_stopped_node_blocks_heal` is expected to fail.
