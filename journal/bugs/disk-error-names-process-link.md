# A disk error named `/proc/self/cwd`

**Found by:** a model tester, as a lead.

**Symptom:** On a full disk, a write's 503 and `status` said "cannot write /proc/self/cwd/chain.log", which names no
file for their reader.

**Cause:** A node [reaches its directory through that link](removed-network-overwrites-successor.md). Only the errors
that end it were expanded.

**Fix:** The gateway also expands the errors that make it unready, and those of a read of a batch. This has no cost.

**Test:** `test_disk_error_names_process_link`.
