# `heal` cannot continue a stopped node that has large faults

- **Found by** a model tester.
- **Symptom.** With 300 kB of faults and a SIGSTOP from outside, each `heal` fails after 20 s.
- **Cause.** `converge_process` awaits a write to the node's full control socket, so the node's task reads no further directive and sends no SIGCONT.
- **Fix.** The task only queues the directive. Its read of the node's next event sends it, and any other branch can cancel that without a loss.
- **Test.** `test_stopped_node_blocks_heal`.
