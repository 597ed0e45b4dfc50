# Two runs in one foreground job stopped that job

Found by the model tester `copies`. Two runs of one script both called `stty </dev/tty`, and the shell printed `Stopped`.

**Cause.** The first command's group had the terminal, so the second reaper concluded that its job was in the background, and stopped it.

**Fix.** The job also counts as foreground if the terminal belongs to the command of another `run` in the same process group. The
reaper then takes the terminal from that command.

**Cost.** Commands that read the terminal at the same time take it from each other.

**Tests.** `test_parallel_runs_stop_foreground_job`.
