# One forged timeout certificate from a writer ended a network

- **Found by:** a model, comparing the changelog's "verifies every timeout certificate" with the protocol. It was shown in the simulator; no gateway or SDK sends such a certificate.
- **How it showed:** A producer sent a forged certificate to 2 of 4 validators and stopped. Nothing was committed afterwards.
- **Cause:** Those two entered the next view unchecked, and stored the certificate. The others refused it, so neither view had a quorum of timeouts.
- **Fix:** An overdue validator verifies the certificate when a peer times out in an earlier view. If it is forged, it signs a timeout for that peer's view. Only an epoch's first `f + 1` certificates go unchecked, which bounds the distance.
- **Rejected:** Verifying each at once would put a pairing check on every validator into each change of leader.
- **Cost:** One check per overdue view, and one per view from an epoch's `f + 2`nd on. Until the views meet, the peers count the forwarded forgery as a violation.
- **Tests:** `commits_resume_after_a_producer_has_forged_timeout_certificates`.
