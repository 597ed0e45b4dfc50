# A paused machine blocked commands

**Found by:** the model tester `machines`.

**Symptom:** With the first machine paused, `status` failed after 60 s although the others answered.

**Cause:** The client went on only after a connection error, and a paused machine's kernel accepts connections.

**Fix:** It probes the machines in order, adding one each second, and sends the request to the first that answers.

**Rejected:** Repeating the request itself elsewhere: the paused machine would run it again later. The first probe was
`/v1/descriptor`, which answers 503 during a launch.

**Cost:** One more request per call on several machines, and a second per paused machine.

**Tests:** `test_paused_machine_blocks_commands`, `test_fault_starts_once_while_own_machine_is_paused`.
