# Concurrent audits of several machines displaced each other

- **Found by:** the model tester `lifecycle`.
- **Symptom:** Audits left running validators out of the comparison. One of 12 over 800,000 records failed with "no validator serves the block at height 1025".
- **Cause:** All connect as the last writer, and a validator keeps one connection per identity.
- **Fix:** The coordinator grants a lease to one audit at a time. It is renewed only while the audit fetches, so a blocked export delays no other for long.
- **Cost:** An audit waits for the others, and 10 s for one that was killed. Without a supervisor's response in 5 s, it continues without the lease.
- **Rejected:** One identity per audit. Genesis has four spare writers, and embedded clients use the other three.
- **Tests:** `test_concurrent_remote_audits_fail`, `test_audit_follows_killed_remote_export`.
