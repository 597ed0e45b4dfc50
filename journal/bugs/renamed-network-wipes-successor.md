# A renamed network wiped its successor's validators

**Found by:** the model tester `operator`.

**Symptom:** After `mv DIR OLD` and a new `up` in `DIR`, a wipe in the old network deleted the new one's logs.

**Cause:** Wipes, restarts and the nodes' own writes used the path of the launch.

**Fix:** That of [the removed network](removed-network-overwrites-successor.md). A renamed network runs on under its new
name.

**Cost:** The paths in its `network.json` are outdated until the next launch.

**Tests:** `test_renamed_network_wipes_successor`, `renamed_network_wipes_and_writes_only_its_own_files`.
