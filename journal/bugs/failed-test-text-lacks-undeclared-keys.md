# The text beside a failed test lacks its requests on undeclared keys

Found by a model, as the remainder of [another fix](failed-test-lacks-requests-on-fixed-key.md). It is open.

**Cause.** A test is reported only at its end. The supervisor then cannot know whether a concurrent test has sent a request on another key.

**Options.** Giving those requests to the only known test would show a test the faults of other workers. A fix needs
[a report of each test's start](../attribution.md), which is a new route and a change of three SDKs. It was not built.

**Test.** `test_fault_on_an_undeclared_key_belongs_to_the_only_test` is expected to fail.
