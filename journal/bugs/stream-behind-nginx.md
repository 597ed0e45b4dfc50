# A stream behind a default nginx delivered no event

- **Found by:** a model that tested release 0.4.0.
- **Symptom:** With only `proxy_pass`, a saved record did not arrive in 20 s.
- **Cause:** nginx buffers a response until its buffer is full.
- **Fix:** Streams have `X-Accel-Buffering: no`, which a trusting gateway forwards.
- **Test:** `test_stream_behind_nginx`.
