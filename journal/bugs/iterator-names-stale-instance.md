# A stream or a read named the instance of an earlier network

- **Found by:** a model's reading of the code, and reproduced by a model fixer. No release had the bug.
- **Symptom:** A client had got a response from one network. Then a server without `Wildgate-Instance` in its responses took the URL, such as an earlier release or a proxy that drops the header.
  The second page of a read, or the resumption of a stream, named the first network, which that server refuses with 421.
- **Cause:** A response without the header counts toward the heights of the last named instance. The iterators took their instance from that assumption.
- **Fix:** In all four SDKs, an iterator takes its instance only from a header of its own successful responses, and keeps it if a later one has none. Rust's `with_current_instance` takes that of the latest successful response.
- **Rejected:** Forgetting the last instance at a response without the header. A client with one proxied and one direct gateway would then no longer compare their heights, and could miss its own write.
- **Tests:** The last two cases of `tests/conformance/cases/progress.toml`, and `current_instance_is_only_one_that_the_latest_success_has_named`.
