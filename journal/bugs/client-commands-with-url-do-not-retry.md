# With `--url`, client commands failed on one 503 or a restart

**Found by:** the model tester `connectors`.

**Symptom:** `submit`, `tail` and `draw` exited with 1 after 2 s.

**Cause:** The check that something serves the address required a successful response.

**Fix:** Only a failed connection or an error that cannot be retried ends the command there.

**Cost:** None.

**Tests:** `command_with_a_url_waits_for_a_restarting_gateway`.
