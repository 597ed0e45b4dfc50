# The repeat command of `explore --port` lacked the port

Found by a model tester. An app with a fixed URL could not connect, so the failure did not repeat.

**Cause.** `format_repeat_command` ignored the option.

**Fix.** It has `--port`.

**Cost.** None.

**Test.** `test_failure_names_the_port_and_the_faults_of_the_scenario`.
