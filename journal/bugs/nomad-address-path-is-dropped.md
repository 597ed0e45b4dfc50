# The path of `NOMAD_ADDR` was dropped

- **Found by** a model tester.
- **Symptom.** With `http://proxy/nomad/`, the job and `NOMAD_TOKEN` went to `/v1/jobs` of the proxy.
- **Cause.** `Url::join` got an absolute path.
- **Fix.** An address with a path, a query or a fragment is refused before any request. Nomad's own CLI does not use a path either.
- **Cost.** None.
- **Test.** `test_nomad_address_path_is_dropped`.
