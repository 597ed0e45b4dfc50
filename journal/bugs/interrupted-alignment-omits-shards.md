# After an interrupted alignment, a copy's last records were only in the gateway's log

**Found by:** the model tester `resumes`.

**Symptom:** The first `up` of a running copy was killed while it wrote the validators' shards. The next one wrote none, so a
wipe of the gateway before the repair destroyed those records.

**Cause:** The commit frame preceded the shards, and an alignment examines only the blocks above the validators' commits.

**Fix:** The commit frame follows the shards.

**Cost:** None.

**Test:** `test_interrupted_alignment_omits_shards`.
