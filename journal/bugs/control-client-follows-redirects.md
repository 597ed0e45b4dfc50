# The control client followed redirects

**Found by:** the model tester `access`.

**Symptom:** A 303 turned the `DELETE` of `heal` into a `GET`, and `heal` reported success.

**Cause:** The HTTP library follows redirects by default.

**Fix:** The control client, the supervisor, the audit, the sampler and `bench` share one builder that follows none.

**Cost:** None.

**Tests:** `test_control_client_follows_redirects`.
