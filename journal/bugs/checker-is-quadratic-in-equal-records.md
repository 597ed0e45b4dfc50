# Open: the checker is quadratic in equal records

- **Found by** a model tester.
- **Symptom.** After 5,000 timed-out heartbeats and a million equal ones, `findings` fails after 60 s, and `run` loses its findings. Records of a bet's kind do not show it.
- **Cause.** `add_saved_records` visits every lost write of a series for each saved record, and keeps those whose record is equal.
- **Direction.** Index a series' lost writes by the record's hash, so that an equal record visits none. No fix has been attempted.
- **Test.** `test_checker_is_quadratic_in_equal_records` is expected to fail.
