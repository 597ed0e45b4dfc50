# A killed supervisor left no report

Found by the model tester `pages`. After SIGKILL of the supervisor, `run` exited with 1 and advised `wildgate up`.

**Cause.** The report needed the supervisor's final state.

**Fix.** `run` audits the directory, and reports with the initial state and a failed `supervisor` check. It cannot pass,
because the findings are lost.

**Cost.** That report has no findings, faults or latencies.

**Tests.** `test_killed_supervisor_leaves_no_report`.
