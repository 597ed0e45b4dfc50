# The checker is quadratic in equal records

- **Found by** a model tester.
- **Symptom.** After 5,000 timed-out heartbeats and a million equal ones, `findings` fails after 60 s, and `run` loses its findings. Records of a bet's kind do not show it.
- **Cause.** `add_saved_records` visits every lost write of a series for each saved record, and keeps those whose record is equal.
- **The same mistake.** Three more scans were quadratic: writes with two records of which one recurs, writes with operations, and the lost writes' own records.
- **Fix.** `LossIndex` lets a record visit only the writes that it changes. A series remembers the hashes that all its writes have, and the writes with one record are sorted by their operation and their time of loss.
- **Cost.** Two tree entries per lost record instead of one.
- **Test.** `test_checker_is_quadratic_in_equal_records`; `equal_records_after_many_lost_writes_take_linear_time`.
