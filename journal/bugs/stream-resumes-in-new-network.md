# An open stream skipped the first records of a new network at its URL

- **Found by:** a review of the code, during [the work on heights](../read-failover.md#heights-belong-to-an-instance).
- **Symptom:** `follow_records` had read position 0 of one network. After another had started on its port, it continued with that one's position 1, without an error.
- **Cause:** A position belongs to one log, and the stream resumed with the position alone.
- **Fix:** In all four SDKs, a stream that is past position 0 resumes with the `Wildgate-Instance` of its last response. Another network answers 421, which is final once all gateways answer so.
  The iterators over pages had the same gap, and name the instance of their first page. The Rust SDK returns single pages, and [`tail` joins them](tail-mixes-two-networks.md).
- **Rejected:** Starting again at 0 would hand the app two logs as one. Pinning the whole client would break an app that outlives its network and has no position.
- **Cost:** A restored copy is another instance, so its streams must be opened again. Its log may end before the stream's position, so continuing was not safe there either.
- **Tests:** `test_stream_does_not_resume_in_a_new_network_at_its_url`, and `tests/conformance/cases/progress.toml`.
