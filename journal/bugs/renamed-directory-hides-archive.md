# After a rename of its directory, a gateway lost the archive

**Found by** a model tester, before the archive was released.

**Symptom.** A network of release 0.5.0 with `retain` was upgraded, and its directory was renamed while it ran. A restarted gateway answered 503 for the archive's records. After a wipe it saved their keys again.

**Cause.** The supervisor sent the archive's absolute paths from the time of the launch, and an absent directory counts as an empty copy.

**Fix.** A gateway already held the network's directory open, for the removed keys. It opens the archive through that descriptor, and the paths have left the directive.

**Test.** `test_gateways_find_the_archive_after_a_rename`.
