# `nohup wildgate up` stopped at a hangup

**Found by:** the model tester `outside`.

**Symptom:** SIGHUP stopped `up` and `run` although they had started with it ignored.

**Cause:** Their handler replaced `SIG_IGN`.

**Fix:** No handler is installed for an ignored SIGHUP.

**Rejected:** The same for SIGINT: scripts ignore it in every background job, so `wildgate up &` could no longer be stopped
with `kill -INT`.

**Cost:** None.

**Tests:** `test_nohup_does_not_protect_network`, `run_and_its_command_survive_an_ignored_sighup`.
