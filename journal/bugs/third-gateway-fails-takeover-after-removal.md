# With `retain`, a third gateway failed to take the lease

**Found by** a model tester. Release 0.5.0 has it too.

**Symptom.** Gateways 0 and 1 were down. Gateway 2 answered 503 to five retries that were 8 s apart, and refused its other writes for 1 s each time.

**Cause.** It indexes no keys until a takeover, so the floor had passed the end of its index. That counted as an error, which refused the waiting write, and so ended the takeover.

**Fix.** A takeover opens the index again at the floor, without an error.

**Test.** `test_third_gateway_takes_the_lease_after_a_removal`.
