# A backup of machine 0 forked the log

- **Found by:** a model tester.
- **Symptom:** With 3 machines, machine 0 has the only gateway and over `f` validators. Its backup started beside a machine that had missed the last record, and that position got a second receipt.
- **Cause:** A copy asked only the gateways' machines, which was itself. And a copy with at most `f` validators asked nobody, so three backups of four machines formed a quorum.
- **Fix:** Every copy with validators [compares its logs with all machines](../launch-evidence.md#copies-of-machines).
- **Cost:** A copy waits for a machine that is down, unless both have at most `f` validators together. Each machine that is asked reads its logs once.
- **Tests:** `test_restored_gateway_machine_forks_log`, `test_backups_of_small_machines_form_no_quorum`, `test_backups_of_one_stop_resume`, `at_most_f_earlier_logs_start_and_backups_of_one_stop_are_not_refused`.
