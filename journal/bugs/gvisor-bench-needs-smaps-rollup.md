# `bench` failed under gVisor

- **Found by** a model tester.
- **Symptom.** It exited with 1: "cannot measure the supervisor".
- **Cause.** gVisor has no `smaps_rollup`, and the monitor took that for a failure.
- **Fix.** Without that file, only the private memory is counted.
- **Cost.** None.
- **Test.** `test_gvisor_bench_needs_smaps_rollup`.
