# Open: a killed network's ports can outlast its lock

- **Found by:** a model fixer, after `test_failed_supervisor_ends_its_join` had failed once on saturated cores.
- **Symptom:** After a SIGKILL of its supervisor, `join` exited while a node was still in `/proc`. Beside 14 busy loops on 7 cores, that happened in 14 of 478 kills.
  In 2 of them the node's port was still bound. At the moment that the lock became free, a port was bound in 30.
- **Cause:** The nodes are orphans, so `join` and `down` wait for the directory lock. The kernel frees it during their exit: in all 13 samples of another run, each remaining thread had `PF_EXITING` and no descriptor.
  An exiting process first drops all its references, and releases the files of which it had the last one afterwards. So one node can be preempted before it releases its listener, while another frees the shared lock.
- **Effect:** A launch in that moment would find the port taken. That was not seen: each of about 2,100 kills was followed by an immediate `join` on the same ports, which started.
- **Failed attempt:** Passing the lock as a lower descriptor than the listeners, so that a node would release it last. A port was still bound at the exit of `join` in 15 of 1,006 kills, because only one node releases the lock.
- **Not built:** Repeating a failed `bind`. It would delay each launch whose port is really taken.
- **The test was wrong:** No lock shows the rest of an exit. It now requires that no thread can run user code when `join` has exited, and then waits for the processes.
- **Test:** `test_ports_of_a_killed_network_are_free_once_its_lock_is` is expected to fail, intermittently.
