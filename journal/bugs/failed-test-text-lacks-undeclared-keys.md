# The text beside a failed test lacks its requests on undeclared keys

Found by a model, as the remainder of [another fix](failed-test-lacks-requests-on-fixed-key.md). It is open on a shared network, such as that of `wildgate run`.

**Cause.** A test is reported only at its end. The supervisor then cannot know whether a concurrent test has sent a request on another key.

**Fix for private networks.** No concurrent test uses a network that a pytest fixture or `runWithFreshNetwork` has started. A failed test there reports no keys, and so gets all requests and findings since its start.
Such a network has no report, so nothing else showed them. The cost is that `selected_requests` of its faults do not name that test.

| Option for a shared network | Why not |
|---|---|
| Give those requests to the only known test | The supervisor gets the same input from a test that ran alone and from the first of two concurrent tests to end. So no rule there passes both the test below and `test_failed_test_is_shown_and_named_with_its_own_faults_and_findings`. |
| The same, until two known tests have overlapped | The first test to end still shows the others' faults. |
| Let pytest without `xdist` report no keys | Two pytest processes can share one `run`, and neither knows of the other. |
| [Report each test's start](../attribution.md) | It is exact, but is a new route and a request before every test in three SDKs. It was not built. |

**Tests.** `test_failed_test_on_a_private_network_has_its_faults_and_findings_on_undeclared_keys`, and "a failure with a fresh network shows the faults on a key that no client has used".
`test_fault_on_an_undeclared_key_belongs_to_the_only_test` is expected to fail.
