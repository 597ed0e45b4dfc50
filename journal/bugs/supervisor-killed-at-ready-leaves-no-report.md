# A supervisor that was killed just after ready left no report

Found by the model developer `reports`, by reading. `run` ended with an error, and without a verdict.

**Cause.** A report needs at least one state of the network, and `run` requested the first one after the launch.

**Fix.** The supervisor's launch response contains that state.

**Cost.** The Rust SDK cannot start a binary of an earlier release, which sends no state.

**Tests.** `test_supervisor_killed_at_ready_leaves_no_report`.
