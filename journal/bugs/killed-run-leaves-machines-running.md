# The machines of a killed `run --data-dir` ran for ever

- **Found by** a model tester.
- **Symptom.** If `run --machines --data-dir` was killed together with its rendezvous, as when a CI job is cancelled, each `join` kept its nodes running. The CI guide promises that a killed run's processes end.
- **Cause.** `join` and the Nomad launcher chose the default of `--orphan-timeout` by whether the data is kept. A run keeps its logs with `--data-dir`, but its network ends with it.
- **Fix.** The launch says whether its network outlives the rendezvous, and `Start` tells the machines. Only `up` without `--temporary` and `--exit-on-stdin-close` says so.
  The flag is not in the share, because `run` can resume the directory of `up`, and the reverse.
- **Cost.** `Start` and `LaunchOptions` have a field. The machines still run for a minute after the kill.
- **Test.** `test_machines_of_a_killed_run_stop_despite_its_data_directory`.
