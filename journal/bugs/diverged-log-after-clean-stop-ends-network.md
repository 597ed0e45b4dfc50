# After a clean stop, a validator's directory from a diverged copy ends the network

**Found by:** the model tester `disks`.

**Symptom:** One of four validators got its directory from a `--from` copy that had saved other records. After `up`, the other
validators had lost their voting state. 0.3.0 does the same.

**Cause:** By reading, the copy has the same keys, so its certificates are valid and show votes that the other validators do not
remember. They take that for a rollback. `up` compares the logs' histories only after an unclean stop.

**Fix:** Open; none was tried. Comparing the histories at every resume would cover one machine, for one more read of the logs.

**Test:** `test_diverged_log_after_clean_stop_ends_network`, expected to fail.
