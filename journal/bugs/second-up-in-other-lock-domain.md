# A second `up` through another mount lost confirmed records

- **Found by:** a model that tested release 0.4.0.
- **Symptom:** Through a bindfs mount of a running network's directory, `up` succeeded, both networks wrote the same logs, and the audit passed.
- **Cause:** The mounts shared no file locks, and a free lock counted as proof that nothing ran.
- **Fix:** A lease with its holder's lock domain; see [the design](../lock-domains.md).
- **Test:** `tests/regressions/test_lock_domains.py`.
