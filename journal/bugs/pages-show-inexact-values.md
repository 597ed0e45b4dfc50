# The pages showed inexact values

Found by the model tester `pages`. The repeat command changed CR and ESC, the log table collapsed spaces, and with all
validators crashed the view was 0.0.

**Cause.** HTML cannot hold those characters; the cells had the default `white-space`; only running validators gave a view.

**Fix.** The repeat command has `printf` produce such characters, the cells keep spaces, and the view falls back to the
highest one reported.

**Cost.** None.

**Tests.** `test_repeat_command_changes_control_characters`, `test_view_is_zero_without_running_validators`, "the table keeps
repeated spaces".
