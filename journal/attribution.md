# One function attributes a request to a test

Four places decided which test had sent a request: the supervisor checked only a test's start, the checker only its end, the report both
with a margin, and the gateway kept only one key. Testers found five contradictions between them.

**Invariant.** A request is named after a test only if no other known test can have sent it. `attribute_request` in `wildgate-trace` takes
the tests that ran at the request's time, and of them:

1. those with one of the request's keys;
2. otherwise the only one, once all tests are known;
3. otherwise those without keys.

A test states its duration and no clock time, so its start seems later by the delay of its report. A margin of 250 ms covers that, and ends
at the previous test's end. A seeded property test has consecutive tests of 1 to 400 ms with delays of up to 250 ms.

| Option | Why not |
|---|---|
| No margin | A test's first request can precede its apparent start by a few milliseconds, and that request gets the fault of `app-suite`. |
| Rule 2 in the text beside a failed test | A concurrent test is unknown until it ends, so with parallel workers a test would show the others' faults. |
| Report each test's start too | It would allow that, but adds a route, and a request before every test in three SDKs. |
| The latest test among several with the key | It is a guess. No name is better than a wrong one. |

The supervisor no longer renames the checker's findings, so `run` and `findings --trace` name the same test.

**Limit.** A test that its runner does not report is unknown, so its requests can go to the only known test at that time.
