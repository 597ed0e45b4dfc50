# An audit beside a resume reported a lost batch

- **Found by:** the model tester `migrations`. 0.3.0 has it too.
- **How it showed:** Once in about 780 exports beside `down` and `up` under load, a correct network failed with "batch ... is lost". The next audit passed.
- **Cause:** The audit opens the logs at different times, so a later snapshot can have blocks whose shards the earlier ones lack. It reopened the shorter logs only if `network.json`, which it had read before, named a supervisor.
- **Fix:** It always reopens them.
- **Cost:** An audit of a stopped network reads the logs that are shorter than the longest twice.
- **Test:** `test_audit_during_resume_reports_loss`.
