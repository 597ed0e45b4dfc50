# A power loss after the launch of a moved directory destroyed its segments

- **Found by:** a model tester.
- **Symptom:** After `mv` to another disk, `up`, a write and a power loss, the segment files of all nodes were empty.
- **Cause:** The launch fsynced only the keys, the settings and each `chain.log`.
- **Fix:** A launch of a possible copy fsyncs all files of the nodes and of the retained state, before it creates its marker.
- **Cost:** One fsync per file, at the first launch of a copy.
- **Tests:** `test_power_loss_after_copy_destroys_segments`.
