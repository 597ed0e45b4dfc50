# A mock of `Network` crashed pytest

**Found by:** the model tester `pipelines`.

**Symptom:** If a failed test had a fixture `Mock(spec=Network)`, pytest crashed in its summary.

**Cause:** The mock passes `isinstance`, and the plugin appended the result of its `report_test`, another mock, to the
report.

**Fix:** The plugin checks the real type of a fixture, and appends only strings. This has no cost.

**Test:** `test_mock_network_aborts_pytest`.
