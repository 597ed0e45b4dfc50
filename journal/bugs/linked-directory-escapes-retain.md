# `retain` did not count a directory behind a symbolic link

**Found by** a model tester.

**Symptom.** The files reached three times the size, with no cause in `status`.

**Cause.** The measurement did not follow links.

**Fix.** It follows the links of the network's own directories. Other links stay unfollowed, since they can lead anywhere.

**Cost.** None.

**Tests.** `test_linked_directory_counts_toward_the_size`.
