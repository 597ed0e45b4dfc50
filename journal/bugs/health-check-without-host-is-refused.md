# A health check without `Host` got 403

- **Found by** a model tester.
- **Symptom.** `GET /readyz HTTP/1.0`, the default check of HAProxy, got 403.
- **Cause.** `check_host` took an absent header for an empty name, and read only the first of several.
- **Fix.** It follows RFC 9112: HTTP/1.0 needs no `Host`, and otherwise anything but one `Host` gets 400. Browsers always send one, so DNS rebinding is still refused. The rest of that RFC, such as its transfer codings, was not reviewed.
- **Cost.** None.
- **Test.** `test_health_check_without_host_is_refused`.
