# Tests took a zombie main thread for an exited process

- **Found by:** one CI run, in `attach_refuses_a_killed_network`.
- **How it showed:** After SIGKILL and `wait_for_exit`, `attach` failed with "error sending request" instead of "not running".
- **Cause:** `/proc/PID/stat` has the state of the main thread. Another thread of the supervisor still held the listener, so the
  connection was accepted and then reset. A script that connects at that state saw this in 1 of 25 kills, with a thread count of 2.
- **Fix:** The Rust, regression and history check harnesses also wait for a thread count of 1. The product is unchanged: it waits
  for locks, `waitpid` reports only the last thread's exit, and an `attach` during the exit fails with either message.
- **Cost:** None.
- **Test:** `test_process_with_zombie_main_thread_is_running` covers the regressions' harness. The other two have the same condition and no test.
