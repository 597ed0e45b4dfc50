# `run` left the temporary directory of a network that its command had started

- **Found by** a model tester.
- **Symptom.** If the command died while it had a network from an SDK, that network's directory stayed until the next launch.
- **Cause.** The reaper killed the nested `up` and its supervisor before either had removed the directory. A nested rendezvous would have left its Nomad job in the same way.
- **Fix.** A descendant that is a supervisor or a rendezvous gets SIGTERM, and SIGKILL only after 30 s.
  A model tester found that this missed a supervisor that the Rust SDK had started from `WILDGATE_BINARY`, whose first argument is a path. The file name now decides; it must start with `wildgate`.
- **Rejected.** Removing orphaned directories after the kill, which misses another `TMPDIR` and the job.
- **Cost.** `run` waits for that stop.
- **Tests.** `test_run_removes_the_directory_of_a_network_that_its_killed_command_has_started`, and `nested_networks.rs` for the Rust SDK.
