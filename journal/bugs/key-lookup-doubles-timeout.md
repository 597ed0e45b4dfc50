# A key lookup doubled a write's timeout

- **Found by:** a model tester.
- **Symptom:** Under a fault on writes and without a holder, 504 came after 60 s.
- **Cause:** The lookup and the wait for the commit each had 30 s.
- **Fix:** They share one deadline.
- **Cost:** None.
- **Tests:** `test_key_lookup_shares_the_timeout_of_the_write`.
