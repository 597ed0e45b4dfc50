# A sandbox that denied `io_getevents` stopped the launch

- **Found by** a review of [the offloaded fsyncs](../fsync-offload.md), before any release.
- **Symptom.** With `io_setup` and `io_submit` allowed, the first follower panicked: "io_getevents failed after io_submit".
- **Cause.** Only the first two calls had a fallback. After `io_submit` none is possible, because the kernel still uses the buffers.
- **Fix.** A thread uses a context only if one `io_getevents` that does not wait has succeeded on it.
- **Test.** `test_network_commits_if_a_sandbox_denies_asynchronous_io`, which also denies `io_submit` and `io_destroy`. Those two passed before.
