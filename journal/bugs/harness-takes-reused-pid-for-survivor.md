# A test's cleanup reported a process that had survived SIGKILL

**Found by** a run of CI beside other networks, once, in `test_heal_at_partition_end_is_discarded`.

**Cause.** Presumably a reused pid: the machine has 32,768, which threads share, and the harness identified a process by its number alone. The run kept no evidence of the survivor.

**Fix.** `list_process_tree` returns each pid with its start time. The harness neither waits for a later process with that number nor signals it.

**Test.** `test_reused_pid_is_neither_running_nor_signaled`.
