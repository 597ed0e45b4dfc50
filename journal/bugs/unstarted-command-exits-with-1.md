# A command that could not be started was said to have exited with code 1

- **Found by:** a model that tested release 0.4.0.
- **Symptom:** `wildgate run -- pytets` reported "the command exited with code 1", which is also the code of a broken promise.
- **Cause:** The process between `run` and the command could return only an exit code, and its own errors gave 1.
- **Fix:** It writes the error to a pipe from `run`. The report has that error, and the exit code is a shell's: 127 or 126.
- **Test:** `command_that_cannot_be_started_is_not_said_to_have_exited`.
