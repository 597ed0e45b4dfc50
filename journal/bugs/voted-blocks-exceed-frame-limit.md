# The blocks up to a follower's last vote had no limit in bytes

- **Found by** a review of [the checks after a hostile turn](../checks-after-hostile-turns.md), before any release.
- **Symptom.** In a test of one replica, a sync response had 50 uncommitted blocks with forced outcomes, or 12.8 MB. Up to 80 blocks of several batches can exceed a frame's 34 MiB, which closes the connection.
- **Cause.** A response extended to the last vote whatever the size, although the requester needs only the blocks up to the response's certificate.
- **Fix.** The further blocks end before the uncommitted ones exceed 4 MiB. Those up to the certificate cannot be verified in parts, and keep [the raised frame limit](oversized-sync-segment.md).
- **Cost.** Beyond that size a requester asks a peer that has shown the certificate, as in release 0.5.0.
- **Test.** `blocks_up_to_the_last_vote_end_at_the_size_of_a_segment`
