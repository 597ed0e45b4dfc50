# A command that removed the report directory failed the run

Found by the model tester `verdicts`. After a command removed its build directory, `run` exited with 1, without a report or
verdict.

**Cause.** The directory was created only before the launch, and a failed write ended `run` early.

**Fix.** It is prepared again after the command. A report that cannot be written gives an error message, and changes neither
the verdict nor the exit code.

**Cost.** A run could exit with 0 without its report, [until that was fixed](run-passes-without-its-report.md).

**Tests.** `test_cleaned_report_directory_fails_run`, `test_unusable_report_directory_keeps_the_verdict`.
