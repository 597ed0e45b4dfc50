# An earlier run's node logs stayed in the report

Found by the model tester `verdicts`. A passed run's report directory had `node-logs/validator-1.log` of the run before.

**Cause.** Only the three report files were removed.

**Fix.** Node logs and `repeat-scenario.toml` are removed too. Other files in `node-logs` stay, and so does the scenario if
this run uses it, as a repeat command does.

**Cost.** None.

**Tests.** `test_earlier_node_logs_stay_in_report`, `test_report_directory_keeps_other_files_and_the_selected_scenario`.
