# A proxy's 500 ended the SDKs' streams

**Found by** a model tester.

**Symptom.** Behind Traefik 3.7.1 with its defaults, a `gateway_crash` of 8 s ended 23 to 28 of 40 `follow_records` streams with `ApiError` 500. Without the proxy all 40 resumed, and nginx had no such error.

**Cause.** The supervisor accepts and closes the connections of a node that is down. Go's transport reports that as "server closed idle connection", which Traefik answers with 500. No SDK repeated a request after a 500.

**Fix.** The rule for a proxy's 503 now covers its 500: without a gateway's problem body, it counts as a 502. A gateway's own 500 is still final. The tests that used a 500 without a body for that one now send the body.

**Tests.** The conformance cases "a stream continues on the next gateway after a proxy's 500" and "a write is resent after a proxy's 500".
