# A command of several lines hid the verdict

- **Found by** a model tester.
- **Symptom.** The last line of a failed `run` was the last line of its script.
- **Cause.** The repeat command follows the verdict, and keeps its line breaks.
- **Fix.** Such a command is printed before the verdict. An escape was rejected: `$(printf)` drops a final line break, and dash has no `$'\n'`.
- **Cost.** None.
- **Test.** `test_multiline_command_hides_verdict`.
