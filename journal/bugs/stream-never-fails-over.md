# A stream was reopened on its failed gateway forever

- **Found by:** a model tester.
- **Symptom:** Beside a healthy gateway, a follower got no event and no error.
- **Cause:** Only a failed request advanced the gateway, and opening the stream succeeded.
- **Fix:** The end of a stream advances it too.
- **Cost:** None. A sole gateway that ends each stream is still asked again every 50 ms.
- **Tests:** The conformance case "a stream that ends continues on the next gateway".
