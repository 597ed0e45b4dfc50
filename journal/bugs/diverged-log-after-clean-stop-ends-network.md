# After a clean stop, a validator's directory from a diverged copy ends the network

**Found by:** the model tester `disks`.

**Symptom:** One of four validators got its directory from a `--from` copy that had saved other records. After `up`, the other
validators had lost their voting state. 0.3.0 does the same.

**Cause:** By reading, the copy has the same keys, so its certificates are valid and show votes that the other validators do not
remember. They take that for a rollback. `up` compared the logs' histories only after an unclean stop.

**Fix:** On one machine, every resume compares the histories, and names the foreign log.

**Cost:** Every resume reads the logs once more, with their indexes in unnamed files, and checks one or two certificates per log.

**Test:** `test_diverged_log_after_clean_stop_ends_network`.
