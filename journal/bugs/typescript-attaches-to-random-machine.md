# TypeScript attaches to a random machine

**Found by:** CI, where `test_sdk_changes_faults_without_majority` failed by chance.

**Symptom:** In a partition without a majority, `healFaults` left a fault in force on the machine of the attached directory.

**Cause:** `attach` probed all machines at once, and took the `control_url` of the fastest. That could be on the other side.

**Fix:** It probes the directory's machine first, as the other SDKs do.

**Cost:** `attach` takes 2 s longer if that machine does not answer.

**Test:** `test_typescript_attaches_to_random_machine`.
