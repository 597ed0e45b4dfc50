# `run --fail-on-findings` exited with 0 after it had lost a finding

Found by a model tester. The gateway's machine was killed with its part of the trace.

**Cause.** The run was inconclusive, which only `--fail-on-inconclusive` failed.

**Fix.** With `--fail-on-findings`, an unchecked request gives exit code 3.

**Cost.** A test that kills a gateway's machine on purpose gets 3.

**Test.** `test_loss_of_the_gateways_machine_fails_a_run_that_checks_findings`.
