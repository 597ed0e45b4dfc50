# The pytest plugin omitted diagnostics

- **Found by:** the model tester `apps`.
- **Symptom:** A failure in a teardown, or of a test that used `getfixturevalue`, showed no seed and no faults.
- **Cause:** The plugin skipped teardowns, and searched only the arguments of the test.
- **Fix:** It covers both. If the teardown has already stopped the network, it shows the seed alone.
- **Cost:** None.
- **Tests:** `test_pytest_plugin_omits_diagnostics`.
