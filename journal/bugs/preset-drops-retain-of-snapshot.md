# `--from` with a preset dropped `retain`

**Found by** a model tester.

**Symptom.** The copy had no size, and refused the host names of its original.

**Cause.** A preset replaced every key that a copy can change, also those that no preset sets.

**Fix.** A preset keeps `retain`, `retry_window`, `allowed_hosts`, `allowed_origins` and `[tuning]`. A file still replaces them, because that is the only way to start a copy without them.

**Cost.** None.

**Tests.** `test_restore_writes_sealed_segments_and_a_preset_keeps_the_size`.
