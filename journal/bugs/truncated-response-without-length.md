# TypeScript and Rust did not retry a truncated response without a length

- **Found by:** a model tester, by reading.
- **Symptom:** Behind an HTTP/1.0 proxy, a lost connection ended the call with an error about JSON.
- **Cause:** The end of the connection is the end of such a body.
- **Fix:** An incomplete JSON object in it is a lost connection, as in Python and C#.
- **Cost:** Such a body is parsed twice.
- **Tests:** The conformance case "a truncated response without a length is requested again".
