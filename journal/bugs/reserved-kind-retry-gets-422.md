# Open: the retry of a write with the reserved kind gets 422

- **Found by:** the model tester `tops`.
- **Symptom:** Release 0.1.0 saved a record of the kind `wildgate.undecodable`. After the upgrade, its retry gets 422 "already used with other records". The response has the right `receipt`, and the record is readable.
- **Cause:** That kind is invalid since 0.2.0. The parser stops at it, so the attempt has no hash of its records to compare with the saved one.
- **Not built:** A second parse that allows the kind, for each invalid body with a key. It would change the parser of every write for a kind that only 0.1.0 accepted.
- **Test:** `test_retry_of_a_write_with_the_reserved_kind_gets_its_receipt` is expected to fail.
