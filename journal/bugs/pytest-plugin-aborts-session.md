# The pytest plugin aborted the session

- **Found by:** the model tester `clients`.
- **Symptom:** INTERNALERROR when a test failed while a fixture blocked sockets.
- **Cause:** The report hook runs with the test's mocks active, and caught only the SDK's own errors.
- **Fix:** It catches any exception, and those of `pytest.fail` and `pytest.skip`.
- **Cost:** None.
- **Tests:** `test_pytest_plugin_aborts_session`.
