# The directories of an earlier `init` did not resume

**Found by:** a model tester.

**Symptom:** With 0.5.0, each `up --host` of a network from 0.1.0 to 0.4.0 failed with "missing field `segment_bytes`".

**Cause:** `init` stores a `Tuning` in `settings.json`, and the new field had no default. A network on one machine stores `null` there, and
all fixtures were of that kind.

**Fix:** The field defaults to 512 MiB, which is equal on all machines. Each release has a fixture of `init`, and 0.5.0 also of one machine,
`join`, snapshots and exports.

**Cost:** Such a network with over 100 validators seals smaller segments than a new one.

**Tests:** `tests/regressions/test_released_data.py`.
