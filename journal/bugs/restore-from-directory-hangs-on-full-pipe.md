# `up --from DIR` hung without output

**Found by:** a model tester.

**Symptom:** If the longest log lacked a `.blocks` file, the supervisor blocked in a write to its standard error.

**Cause:** It logged one error per height, before it had opened its log. The launcher read that pipe only after standard output had ended.

**Fix:** The launcher reads both pipes at once. A damaged segment is logged once.

**Cost:** None.

**Tests:** `test_restore_outlasts_a_full_pipe_of_diagnostics`.
