# Commands on a snapshot controlled the original

**Found by:** reasoning; it was a known gap in [network identity](../network-identity.md). No real snapshot was run.

**Symptom:** A Btrfs snapshot of a running network's directory has the same inode number, so commands on it would reach the
original. Once started, it would have the same instance id.

**Cause:** A directory was identified by its inode number alone.

**Fix:** `network.json` also has `directory_device`, which the command line and the SDKs compare. A launch that finds both
another device and another path takes a new instance id.

**Rejected:** The device as part of the instance id: a reboot can change it.

**Cost:** One more field. Another host that mounts a running network's directory, as by NFS, takes it for a copy and must use
`--control-url`.

**Tests:** `snapshot_with_the_same_inode_number_is_a_copy`.
